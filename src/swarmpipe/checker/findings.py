"""The violations and warnings that a check has found."""

from collections import Counter
from collections.abc import Iterable
from enum import Enum

MAX_FINDINGS_PER_PROMISE = 20


class Requirement(Enum):
    @property
    def label(self) -> str:
        return self.name.lower().replace("_", " ")

    def __str__(self) -> str:
        return f"{type(self).__name__.lower()} {self.value} ({self.label})"


class Promise(Requirement):
    DURABILITY = 1
    STALENESS = 2
    AT_MOST_ONCE = 3
    CREDIT_AND_EXCLUSION = 4
    PARTITIONS = 5


class Rule(Requirement):
    """The rules at the trust boundary. Promise 4 covers the first, that no honest node is flagged."""

    NO_SELF_ASSESSMENT = 2
    BOUNDED_DAMAGE = 3
    NO_UNCHECKED_STATE = 4
    CHEATING_LOSES_MONEY = 5
    LAB_FAILURES_COST_NO_PAY = 6


class Findings:
    """Keeps the first messages of each requirement and counts the rest. `coverage` counts what was examined.

    A warning is a finding that an overloaded machine or chance can also cause, so it does not fail a check.
    `unverified` has the reasons for which a requirement could be neither confirmed nor refuted.
    """

    def __init__(self) -> None:
        self.counts: Counter[Requirement] = Counter()
        self.coverage: Counter[str] = Counter()
        self.warnings: list[str] = []
        self.unverified: dict[Requirement, list[str]] = {}
        self._messages: dict[Requirement, list[str]] = {}

    def add_violation(self, requirement: Requirement, message: str) -> None:
        self.counts[requirement] += 1
        if self.counts[requirement] <= MAX_FINDINGS_PER_PROMISE:
            self._messages.setdefault(requirement, []).append(message)

    def add_unverified(self, requirement: Requirement, message: str) -> None:
        if len(messages := self.unverified.setdefault(requirement, [])) < MAX_FINDINGS_PER_PROMISE:
            messages.append(message)

    def add_warning(self, message: str) -> None:
        if len(self.warnings) < MAX_FINDINGS_PER_PROMISE:
            self.warnings.append(message)

    def add_findings(self, other: "Findings") -> None:
        self.counts.update(other.counts)
        self.coverage.update(other.coverage)
        self.warnings += other.warnings
        for requirement, messages in other.unverified.items():
            for message in messages:
                self.add_unverified(requirement, message)
        for requirement, messages in other._messages.items():
            self._messages[requirement] = (self._messages.get(requirement, []) + messages)[:MAX_FINDINGS_PER_PROMISE]

    def list_unverified(self) -> list[str]:
        return [f"not verified: {key}: {message}" for key, messages in self.unverified.items() for message in messages]

    def list_violations(self) -> list[str]:
        lines = []
        for requirement in filter(self._messages.__contains__, [*Promise, *Rule]):
            messages = self._messages[requirement]
            omitted_count = self.counts[requirement] - len(messages)
            summary = [f"{omitted_count} more violations are omitted"] if omitted_count else []
            lines += [f"{requirement}: {message}" for message in messages + summary]
        return lines


def merge_findings(parts: Iterable[Findings]) -> Findings:
    total = Findings()
    for part in parts:
        total.add_findings(part)
    return total
