"""Cheaters that need a prepared situation, so that only tests run them."""

import asyncio

import numpy as np
from msgspec.structs import replace

from swarmpipe.compression.tiles import encode_tile
from swarmpipe.optimization.contributions import encode_contribution
from swarmpipe.optimization.published import MAX_PUBLISHED_RMS
from swarmpipe.protocol.audit_messages import RetainEvidence
from swarmpipe.protocol.blobs import DIGEST_SIZE
from swarmpipe.protocol.peer_messages import Backward, Chunks
from swarmpipe.protocol.session_messages import Leave, SubmitUpdate, TilesAggregated
from swarmpipe.protocol.work import Admission, AggregateStatement
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.testbed.cheaters.equivocation import EquivocatedGradient
from swarmpipe.testbed.cheaters.interception import Interceptor
from swarmpipe.testbed.cheaters.sessions import FalseRestart
from swarmpipe.testbed.cheaters.withholding import WithholdFromTileChecks
from swarmpipe.worker.averaging.averager import Averager
from swarmpipe.worker.replica import Replica


class OwnTileContribution(Dishonest, Averager):
    """Forges its contributions only to the tiles that it aggregates, and aggregates them correctly."""

    forged_value = "contribution"

    def encode_contribution(self, tile, updates):
        if tile.index not in self.round.machine.own_indices or not self.try_cheat(step=self.context.saved_step + 1):
            return super().encode_contribution(tile, updates)
        pattern = np.random.default_rng(tile.index).standard_normal((tile.row_count, tile.column_count), np.float32)
        return encode_contribution(
            self.config, tile, [encode_tile(pattern, self.config.optimizer.update_bits, 99)], [1]
        )


class SlowTileEvidence(Interceptor):
    """Serves the inputs of a tile within the timeout, but after revertible_step_count steps."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._input_steps = {}

    def intercept_send(self, contact, message):
        for signed in message.statements if isinstance(message, TilesAggregated) else ():
            self._input_steps[signed.read(AggregateStatement).inputs_root] = self.context.saved_step
        yield message

    async def handle_fetch(self, connection, request):
        context = self.context
        if request.root in self._input_steps:
            last_step = self._input_steps[request.root] + context.config.revertible_step_count
            await context.changes.wait_until(lambda: context.saved_step > last_step, 14.0)
        return await super().handle_fetch(connection, request)


class SlowTileChecks(SlowTileEvidence):
    """Serves the replay of its round at once, so that its tiles are saved, and delays only their logged checks."""

    async def handle_fetch(self, connection, request):
        handler_class = SlowTileEvidence if request.is_bulk else Interceptor
        return await handler_class.handle_fetch(self, connection, request)


class WithholdOnlyFromChecks(WithholdFromTileChecks):
    """Serves every screen, so that nothing but the check of a contribution can stop it."""

    async def handle_fetch(self, connection, request):
        handler_class = WithholdFromTileChecks if request.is_bulk else Replica
        return await handler_class.handle_fetch(self, connection, request)


class RefuseWhenAudited(Dishonest, Replica):
    """Unlike an empty reply, a refusal is no proof of withheld evidence."""

    async def handle_fetch(self, connection, request):
        if self.plan.is_active() and self.auditor.open_audit_count:
            raise UnavailableError("the evidence is lost")
        return await super().handle_fetch(connection, request)


class UnservedUpdates(Interceptor):
    """Serves screens, which need only 32 true tokens, but no check of a forged update."""

    _forged_roots = frozenset()

    def submit_update(self, update):
        self._forged_roots |= {update.header.hops_root}
        super().submit_update(update)

    async def handle_fetch(self, connection, request):
        if request.root not in self._forged_roots:
            return await super().handle_fetch(connection, request)
        await asyncio.sleep(0.3)
        return Chunks([])


class WithdrawnUpdates(UnservedUpdates):
    """Withdraws its unsampled forgeries by ending its session, and submits them again after its forfeiture."""

    _is_withdrawn = False

    def intercept_send(self, contact, message):
        if not (self._is_withdrawn and isinstance(message, SubmitUpdate)):
            yield message

    async def _close_updates(self):
        trainer, session = self.trainer, self.context.session
        await wait_until_true(lambda: len(trainer.hops) >= 8)
        hops, trainer.hops = trainer.hops, []
        for part in (hops[:-2], hops[-2:-1], hops[-1:]):  # The first update is the stake of the others.
            trainer.hops = part
            self.submit_update(trainer.close_update()[0])
        updates = trainer.updates
        await wait_until_true(lambda: self.evidence.admission_count == len(updates))
        admissions = [self.evidence.get_admission(update.update_id) for update in updates]
        await session.call(Leave(), bool)
        self._is_withdrawn = True
        session.register_again()
        await wait_until_true(lambda: not self.auditor.open_audit_count)
        for update, admission in zip(updates, admissions, strict=True):
            if not admission.read(Admission).is_sampled:
                self.send(session.supervisor, update.create_submission(admission))


class CrashWhenChecked(FalseRestart, EquivocatedGradient):
    """Feigns a crash when one of the gradients that it forged is checked."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._forged_ids, self._checked_ids = set(), set()

    async def intercept_call(self, contact, message):
        sent = await super().intercept_call(contact, message)
        if (
            isinstance(sent, Backward)
            and (sent := await EquivocatedGradient.intercept_call(self, contact, sent)) != message
        ):
            self._forged_ids.add(sent.receipt.compute_id())
        return sent

    def intercept_incoming(self, handler, connection, message):
        if isinstance(message, RetainEvidence):
            checked_ids = self._forged_ids.intersection(message.checked_ids)
            if checked_ids - self._checked_ids:
                self.restart(0.0)
            self._checked_ids = checked_ids
        return super().intercept_incoming(handler, connection, message)

    async def forge_pass(self, receipt, forgery):
        """Nobody can fetch these weights, so only the check of a forgery stays unserved."""
        version, weights_ids = min(self.select_version(), receipt.version), bytes(len(receipt.weights_ids))
        return replace(receipt, output_root=forgery.root, version=version, weights_ids=weights_ids), forgery

    def select_version(self):
        return self.context.saved_step

    async def handle_fetch(self, connection, request):
        if request.root == bytes(DIGEST_SIZE):
            await asyncio.sleep(2.0)  # The next process registers meanwhile.
        return await super().handle_fetch(connection, request)


class RelabelledGradient(CrashWhenChecked):
    """Gives the forged receipt the oldest version, and submits the true one a step later, as if of another lease."""

    def select_version(self):
        return self.context.saved_step - self.context.config.pipeline.max_staleness

    def is_target(self, contact):
        return self.context.saved_step > self.context.config.pipeline.max_staleness and super().is_target(contact)

    def submit_update(self, update):
        async def submit_late(step):
            await self.context.changes.wait_until(lambda: self.context.saved_step > step)
            Interceptor.submit_update(self, update)

        self.context.tasks.spawn(submit_late(self.context.saved_step))


class PatternAggregate(Dishonest, Averager):
    """Publishes the same pattern in every step, with nearly the largest valid norm."""

    forged_value = "aggregate"

    def compute_aggregate(self, tile, *arguments):
        payload, next_state = super().compute_aggregate(tile, *arguments)
        if payload and self.try_cheat(step=self.context.saved_step + 1):
            signs = np.random.default_rng(tile.index).choice([-1.0, 1.0], (tile.row_count, tile.column_count))
            payload = encode_tile(signs, self.config.optimizer.published_bits, 0.95 * MAX_PUBLISHED_RMS)
        return payload, next_state


class CrashWhenTileChecked(FalseRestart):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._input_roots, self._checked_ids = set(), set()

    def intercept_send(self, contact, message):
        if isinstance(message, TilesAggregated) and self.plan.is_active():
            self._input_roots |= {signed.read(AggregateStatement).inputs_root for signed in message.statements}
        return super().intercept_send(contact, message)

    def intercept_incoming(self, handler, connection, message):
        if isinstance(message, RetainEvidence):
            checked_ids = {key for key in message.checked_ids if key[:DIGEST_SIZE] in self._input_roots}
            if checked_ids - self._checked_ids:
                self._checked_ids |= checked_ids
                self.context.tasks.spawn(self._restart_after_step(self.context.saved_step))
        return super().intercept_incoming(handler, connection, message)

    async def handle_fetch(self, connection, request):
        if request.root not in self._input_roots:
            return await super().handle_fetch(connection, request)
        await asyncio.sleep(1.5)
        return Chunks([])

    async def _restart_after_step(self, step):
        await self.context.changes.wait_until(lambda: self.context.saved_step > step, 2.0)
        self.restart(0.1)


async def wait_until_true(is_done):
    while not is_done():
        await asyncio.sleep(0.02)
