"""The state of one task while it is verified."""

import contextlib
import math
import random
from collections.abc import Awaitable, Callable, Iterator

from swarmpipe.model.layout import StageLayout
from swarmpipe.protocol.audit_messages import ReceiptTask
from swarmpipe.protocol.signing import S, Signed
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.materials import Materials
from swarmpipe.verification.tolerances import (
    CONTROL_FACTOR,
    REFUTATION_SEVERITY,
    SMALL_MISMATCH_SEVERITY,
    TOLERANCES,
    Errors,
)

MAX_ERROR = 1e9  # stands for an error that is not finite


class FalseStatementError(Exception):
    """A statement that node_id signed is provably false."""

    def __init__(self, node_id: int, reason: str) -> None:
        super().__init__(reason)
        self.node_id = node_id


class InvalidTaskError(Exception):
    """The task does not rest on its subject's signature, so it says nothing about the subject."""


class LayoutChangedError(Exception):
    """The work was computed under other settings. The task must start again with this layout."""

    def __init__(self, layout: StageLayout) -> None:
        self.layout = layout


@contextlib.contextmanager
def attribute_errors(node_id: int) -> Iterator[None]:
    """Treat malformed or inconsistent data as a false statement of node_id, who must have signed its root."""
    try:
        yield
    except ProtocolError as error:
        raise FalseStatementError(node_id, str(error)) from error


class TaskContext:
    def __init__(self, materials: Materials, seed: bytes) -> None:
        self.materials = materials
        self.layout = materials.layout
        self.config = materials.layout.config
        self.fetcher = materials.fetcher
        self.replayer = materials.replayer
        self.errors: Errors = {}
        self.hop_count = 0
        self.witness = b""
        self.neighbour_tasks: list[ReceiptTask] = []
        self.offset_headers: list[Signed] = []
        self.latest_pass: ReceiptTask | None = None
        self.small_mismatch: FalseStatementError | None = None  # the first
        self.seed = seed
        self._select_layout = materials.select_layout

    def check_settings(self, version: int) -> None:
        """The first call decides under which settings the whole task is replayed."""
        select_layout, self._select_layout = self._select_layout, None
        if select_layout and (layout := select_layout(version)) is not self.layout:
            raise LayoutChangedError(layout)

    def create_random(self, purpose: str) -> random.Random:
        """Return a generator that depends only on the seed and purpose, not on the order of downloads."""
        return random.Random(self.seed + purpose.encode())

    def verify_statement(self, signed: Signed, statement_type: type[S]) -> S:
        if signed.signer_id not in self.materials.public_keys:
            raise ProtocolError(f"{statement_type.__name__} has the unknown signer {signed.signer_id}")
        return signed.verify(statement_type, self.materials.public_keys[signed.signer_id])

    def verify_subject_statement(self, node_id: int, signed: Signed, statement_type: type[S]) -> S:
        """Verify the statement that a task rests on."""
        if signed.signer_id != node_id:
            raise InvalidTaskError(f"{statement_type.__name__} is signed by {signed.signer_id}, not by {node_id}")
        try:
            return self.verify_statement(signed, statement_type)
        except ProtocolError as error:
            raise InvalidTaskError(str(error)) from error

    def report_mismatch(self, node_id: int, subject: str, errors: Errors) -> None:
        """Raise FalseStatementError for exact work that differs from its replay, unless every error is small.

        A small mismatch fails the task only at its end, so that it cannot hide a large one.
        """
        errors = {kind: error if error < MAX_ERROR else MAX_ERROR for kind, error in errors.items()}
        self._record_errors(errors)
        large_kinds = [kind for kind, error in errors.items() if error > SMALL_MISMATCH_SEVERITY * TOLERANCES[kind]]
        kind = next(iter(large_kinds or errors))
        failure = FalseStatementError(node_id, f"{subject} has {kind} error={errors[kind]:.3g}; expected equal bits")
        if large_kinds:
            raise failure
        self.small_mismatch = self.small_mismatch or failure

    async def check_errors(
        self,
        node_id: int,
        subject: str,
        errors: Errors,
        measure_control: Callable[[], Awaitable[Errors]] | None = None,
    ) -> None:
        """Raise FalseStatementError if an error exceeds its tolerance.

        measure_control returns the errors of an honest bf16 worker on the same input; only the referee calls it.
        """
        if not all(map(math.isfinite, errors.values())):
            raise FloatingPointError(f"the replay of {subject} is not finite")
        self._record_errors(errors)
        exceeded_kinds = [kind for kind, error in errors.items() if error > TOLERANCES[kind]]
        control = await measure_control() if exceeded_kinds and measure_control and self.materials.is_referee else {}
        for kind in exceeded_kinds:
            limit = TOLERANCES[kind] + CONTROL_FACTOR * control.get(kind, 0.0)
            # A control with an unusual error shows an input too ill-conditioned to bound another device's error.
            if errors[kind] > limit and control.get(kind, 0.0) <= REFUTATION_SEVERITY * TOLERANCES[kind]:
                raise FalseStatementError(node_id, f"{subject} has {kind} error={errors[kind]:.3g}, above {limit:.3g}")

    def _record_errors(self, errors: Errors) -> None:
        for kind, error in errors.items():
            self.errors[kind] = max(error, self.errors.get(kind, 0.0))
