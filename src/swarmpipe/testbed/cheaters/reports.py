"""Cheats that compute correctly, and misreport the figures from which supervisors set windows, wiring and duties."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator
from typing import Any

from msgspec.structs import replace

from swarmpipe.protocol.audit_messages import AuditAssignment
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.session_messages import (
    FlowControl,
    Heartbeat,
    HopFailure,
    Leases,
    RequestLeases,
    StepStored,
    StorageChallenge,
    TilesMissing,
)
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.testbed.cheaters.interception import Interceptor, Message
from swarmpipe.testbed.cheaters.sessions import LEASE_REQUEST_SIZE, POLL_INTERVAL_S
from swarmpipe.transport.endpoint import Connection

MIN_REPORTED_S = 1e-6
MAX_REPORTED_S = 1e6


class FalseReport(Interceptor):
    """Subclasses change the heartbeats."""

    def create_heartbeat(self) -> Heartbeat:
        heartbeat = super().create_heartbeat()
        return self.falsify_heartbeat(heartbeat) if self.try_cheat(step=self.context.saved_step) else heartbeat

    def falsify_heartbeat(self, heartbeat: Heartbeat) -> Heartbeat:
        raise NotImplementedError


class HoardWindow(FalseReport):
    """Reports the highest capacity and leases its whole quota, but keeps only one microbatch in flight."""

    async def run(self) -> None:
        if self.context.layout.is_first:
            self.context.tasks.spawn(self._lease_batches())
        await super().run()

    def falsify_heartbeat(self, heartbeat: Heartbeat) -> Heartbeat:
        return replace(heartbeat, service_s=MIN_REPORTED_S)

    def intercept_incoming(self, handler: Callable[..., Any], connection: Connection, message: Message) -> Any:
        if isinstance(message, FlowControl) and self.plan.is_active():
            message = replace(message, window_size=1.0)
        return handler(connection, message)

    async def _lease_batches(self) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            if self.sample_cheat():
                with contextlib.suppress(UnavailableError):
                    await self.context.session.call(RequestLeases(LEASE_REQUEST_SIZE), Leases)


class FalseLoad(FalseReport):
    """Reports the figures that inflate the window most, and the delays that postpone the cutoff most."""

    def falsify_heartbeat(self, heartbeat: Heartbeat) -> Heartbeat:
        report = replace(
            heartbeat.pipeline,
            queue_s=MAX_REPORTED_S,
            busy_s=MIN_REPORTED_S,
            link_s=MAX_REPORTED_S,
            round_trip_s=MIN_REPORTED_S,
            step_upload_s=MAX_REPORTED_S,
            submit_margin_s=MAX_REPORTED_S,
        )
        return replace(heartbeat, return_s=MAX_REPORTED_S, pipeline=report)


class ToggleDraining(FalseReport):
    """Announces a graceful exit in every second heartbeat, and withdraws it in the next."""

    _is_draining = False

    def falsify_heartbeat(self, heartbeat: Heartbeat) -> Heartbeat:
        self._is_draining = not self._is_draining
        return replace(heartbeat, is_accepting=heartbeat.is_accepting and not self._is_draining)


class BlamePeers(FalseReport):
    """Reports all successors as losing microbatches, and all tiles as missing."""

    def falsify_heartbeat(self, heartbeat: Heartbeat) -> Heartbeat:
        failures = [HopFailure(node_id, 0, node_id) for node_id in self.pipeline.state.router.successors]
        return replace(heartbeat, pipeline=replace(heartbeat.pipeline, failures=failures))

    def intercept_send(self, contact: Contact, message: Message) -> Iterator[Message]:
        if isinstance(message, StepStored) and self.sample_cheat():
            message = TilesMissing(message.round_id, list(range(len(self.context.layout.tiles))), message.revision)
        yield message


class RefuseDuties(FalseReport):
    """Does only paid hops: it reports an uplink too slow to aggregate, and ignores screens, audits and challenges."""

    def falsify_heartbeat(self, heartbeat: Heartbeat) -> Heartbeat:
        return replace(heartbeat, pipeline=replace(heartbeat.pipeline, upload_rate=1.0))

    def intercept_incoming(self, handler: Callable[..., Any], connection: Connection, message: Message) -> Any:
        is_ignored = isinstance(message, AuditAssignment | StorageChallenge) and self.sample_cheat()
        return None if is_ignored else handler(connection, message)
