"""The violations that a check has found."""

from collections import Counter
from collections.abc import Iterable
from enum import IntEnum

MAX_FINDINGS_PER_PROMISE = 20


class Promise(IntEnum):
    DURABILITY = 1
    STALENESS = 2
    AT_MOST_ONCE = 3
    CREDIT_AND_EXCLUSION = 4
    PARTITIONS = 5

    @property
    def label(self) -> str:
        return self.name.lower().replace("_", " ")


class Findings:
    """Keeps the first messages of each promise and counts the rest. `coverage` counts what was examined."""

    def __init__(self) -> None:
        self.counts: Counter[Promise] = Counter()
        self.coverage: Counter[str] = Counter()
        self._messages: dict[Promise, list[str]] = {}

    def add_violation(self, promise: Promise, message: str) -> None:
        self.counts[promise] += 1
        if self.counts[promise] <= MAX_FINDINGS_PER_PROMISE:
            self._messages.setdefault(promise, []).append(message)

    def add_findings(self, other: "Findings") -> None:
        self.counts.update(other.counts)
        self.coverage.update(other.coverage)
        for promise, messages in other._messages.items():
            self._messages[promise] = (self._messages.get(promise, []) + messages)[:MAX_FINDINGS_PER_PROMISE]

    def list_violations(self) -> list[str]:
        lines = []
        for promise, messages in sorted(self._messages.items()):
            omitted_count = self.counts[promise] - len(messages)
            summary = [f"{omitted_count} more violations are omitted"] if omitted_count else []
            lines += [f"promise {promise.value} ({promise.label}): {message}" for message in messages + summary]
        return lines


def merge_findings(parts: Iterable[Findings]) -> Findings:
    total = Findings()
    for part in parts:
        total.add_findings(part)
    return total
