"""Turns a conviction into evidence in the store, and then into a flag. Any referee resends a flag that is stored."""

import asyncio
import contextlib
import time
from collections.abc import Iterator, Mapping, Sequence

from msgspec.structs import replace

from swarmpipe.protocol.blobs import Chunk
from swarmpipe.referee.stages import StageCopy
from swarmpipe.replication.retention import is_step_retained
from swarmpipe.runlog.client import CoordinatorClient
from swarmpipe.runlog.entries import Flag
from swarmpipe.runlog.messages import DelaySaves, FlagNode
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.events import EventLog
from swarmpipe.runtime.tasks import Notifier, map_concurrently
from swarmpipe.runtime.timeouts import REQUEST_TIMEOUT_S, RESEND_INTERVAL_S
from swarmpipe.store.base import Store
from swarmpipe.store.blobs import confirm_file
from swarmpipe.verification.evidence_format import EvidenceHeader
from swarmpipe.verification.evidence_keys import (
    VERDICTS_PREFIX,
    fetch_verdict,
    get_evidence_name,
    is_verdict_open,
    put_verdict,
)
from swarmpipe.verification.materials import TileReader
from swarmpipe.verification.stored_evidence import compute_evidence_id, put_evidence, put_evidence_weights

SCAN_INTERVAL_S = 10.0  # between listings of the verdicts of referees that may have failed


class ConvictionStore:
    def __init__(
        self,
        store: Store,
        state: RunState,
        stages: Sequence[StageCopy],
        client: CoordinatorClient,
        events: EventLog,
        changes: Notifier,
    ) -> None:
        self.pending_flags: dict[int, Flag] = {}  # These are stored, and may not be in the log yet.
        self.is_loaded = False  # whether pending_flags has those that an earlier process stored
        self.scan_requests = Notifier()  # Another referee has failed, perhaps between a verdict and its flag.
        self.store = store
        self._state = state
        self._stages = stages
        self._client = client
        self._events = events
        self._changes = changes
        self._unstored_flags: list[Flag] = []

    @contextlib.contextmanager
    def delay_saves(self, flags: list[Flag]) -> Iterator[None]:
        """flags have no evidence yet."""
        self._unstored_flags += flags
        self._send_delays()
        try:
            yield
        finally:
            for flag in flags:
                self._unstored_flags.remove(flag)

    async def store_flag(
        self,
        flag: Flag,
        header: EvidenceHeader,
        chunks: Mapping[tuple[bytes, int], Chunk],
        steps: Mapping[int, TileReader],
    ) -> Flag:
        """Return flag with its evidence. The verdict is written first, since it keeps the rest from being released."""
        state, stage_index = self._state, header.task.stage_index
        weight_steps = tuple((stage_index, step) for step in steps)
        flag = replace(flag, evidence_id=compute_evidence_id(header), weight_steps=weight_steps)
        verdict_time, stored_results = await asyncio.gather(
            self._put_verdict(flag), map_concurrently(self._stages[stage_index].is_step_stored, list(steps))
        )
        # A release that has listed the verdicts before this one may still take an old step.
        is_old = any(step < state.step - state.config.retained_step_count // 2 for step in steps)
        if is_old or not all(stored_results) or not all(is_step_retained(state, stage_index, step) for step in steps):
            await put_evidence_weights(self.store, header, steps)
        await put_evidence(self.store, header, chunks)
        self.pending_flags[flag.node_id] = flag
        order = {"entry_count": flag.entry_count, "verdict_age_s": time.monotonic() - verdict_time}  # for `check`
        self._events.emit(
            "convicted", flagged_id=flag.node_id, reason=flag.reason, evidence_id=flag.evidence_id, **order
        )
        return flag

    async def commit_flag(self, flag: Flag) -> None:
        if self._state.accepts_flag(flag):
            await self._client.call(FlagNode(flag), type(None))
        is_decided = await self._changes.wait_until(lambda: not self._state.accepts_flag(flag), REQUEST_TIMEOUT_S)
        if is_decided and self.pending_flags.get(flag.node_id) is flag:
            del self.pending_flags[flag.node_id]

    async def resend_flags(self) -> None:
        """Send each flag until the log has it or refuses it, even if its supervisor has forgotten the check."""
        while True:
            for flag in list(self.pending_flags.values()):
                with contextlib.suppress(UnavailableError):
                    await self.commit_flag(flag)
            await asyncio.sleep(RESEND_INTERVAL_S)

    async def repeat_delays(self) -> None:
        while True:
            self._send_delays()
            await asyncio.sleep(RESEND_INTERVAL_S)

    async def scan_verdicts(self) -> None:
        while True:
            with contextlib.suppress(UnavailableError):
                for key in await self.store.list_keys(VERDICTS_PREFIX):
                    with contextlib.suppress(UnavailableError):  # Its check stays open, and is replayed again.
                        await self._load_verdict(key)
                self._send_delays()
                self.is_loaded = True
                self._changes.notify()
            await self.scan_requests.wait(SCAN_INTERVAL_S if self.is_loaded else RESEND_INTERVAL_S)

    async def _put_verdict(self, flag: Flag) -> float:
        """Return the time from which the store has had it."""
        await put_verdict(self.store, flag)
        return time.monotonic()

    async def _load_verdict(self, key: str) -> None:
        if is_verdict_open(self._state, key):
            flag = await fetch_verdict(self.store, key)
            is_new = flag.node_id in self._state.nodes and flag.node_id not in self.pending_flags
            if is_new and await confirm_file(self.store, get_evidence_name(flag.evidence_id)):
                self.pending_flags.setdefault(flag.node_id, flag)

    def _send_delays(self) -> None:
        flags = sorted([*self._unstored_flags, *self.pending_flags.values()], key=lambda flag: flag.entry_count)
        if entry_counts := {flag.node_id: flag.entry_count for flag in flags}:
            for contact in self._client.contacts:
                self._client.endpoint.send(contact, DelaySaves(entry_counts))
