"""Binds `admin restore --yes` to the consequences that the same command has shown without it."""

import contextlib
from collections.abc import Mapping
from pathlib import Path
from typing import Literal

import msgspec

from swarmpipe.protocol.encoding import decode_json, encode_json
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import write_durably

ConsequenceKind = Literal["loss", "failed_request", "damage", "authority", "running_lab", "settings"]

SHOWN_FILE_NAME = "shown.json"


class ShownConsequences(msgspec.Struct, frozen=True):
    kinds: frozenset[ConsequenceKind]
    entry_count: int  # of the log that the restore would have continued


class Confirmation:
    """If the command has shown nothing, --yes confirms all but a loss that a failed request causes."""

    def __init__(self, staging_directory: Path, is_confirmed: bool) -> None:
        self._path, self._is_confirmed = staging_directory / SHOWN_FILE_NAME, is_confirmed
        self._shown: ShownConsequences | None = None
        with contextlib.suppress(FileNotFoundError):
            self._shown = decode_json(self._path.read_bytes(), ShownConsequences)

    def require_consent(
        self, consequences: Mapping[ConsequenceKind, str], entry_count: int, is_loss_requested: bool
    ) -> None:
        """Raise UserError unless the operator has confirmed every item of consequences."""
        text = " ".join(consequences.values())
        if consequences and not self._is_confirmed:
            self._save_record(ShownConsequences(frozenset(consequences), entry_count))
            raise UserError(f"this restore needs --yes. {text}")
        confirmed_kinds = set(self._shown.kinds) if self._shown else set(consequences) - {"failed_request"}
        if self._shown and entry_count < self._shown.entry_count:
            confirmed_kinds.discard("loss")
        if is_loss_requested:
            confirmed_kinds |= {"loss", "failed_request", "settings"}
        if not (new_kinds := consequences.keys() - confirmed_kinds):
            return
        advice = "To accept that, run the command once without --yes, and then with it."
        if self._shown and new_kinds == {"damage"}:  # Only the copy finds damage, and that may follow a confirmation.
            self._save_record(ShownConsequences(self._shown.kinds | new_kinds, self._shown.entry_count))
            advice = "To accept that, repeat the command."
        raise UserError(f"--yes confirms only what this command has shown before, and not all of this: {text} {advice}")

    def delete_record(self) -> None:
        self._path.unlink(missing_ok=True)

    def _save_record(self, shown: ShownConsequences) -> None:
        write_durably(self._path, [encode_json(shown)])
