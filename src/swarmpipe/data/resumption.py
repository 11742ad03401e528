"""The checkpoint from which an interrupted `data prepare` continues."""

from collections.abc import Sequence
from itertools import accumulate
from pathlib import Path

import msgspec

from swarmpipe.data.input_files import InputFile
from swarmpipe.data.manifest import HELDOUT_DIRECTORY, Shard, Split, compute_digest
from swarmpipe.data.writer import DatasetWriter
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import write_durably


class Position(msgspec.Struct, frozen=True):
    """The state after all files before file_index, and segment_count segments of that file."""

    file_index: int = 0
    segment_count: int = 0
    document_count: int = 0
    null_count: int = 0
    blank_count: int = 0
    token_counts: dict[Split, int] = {}
    changed_count: int = 0


class _Checkpoint(msgspec.Struct, frozen=True):
    settings: dict[str, str]
    shards: dict[Split, list[Shard]]
    positions: list[tuple[str, Position]]  # ascending, each with the fingerprint of the files that it depends on


class CheckpointFile:
    """Earlier positions are kept, so that a repaired input file repeats only the work from that file on."""

    def __init__(self, directory: Path, files: Sequence[InputFile], settings: dict[str, str]) -> None:
        self.path = directory / HELDOUT_DIRECTORY / "checkpoint.json"
        self._directory, self._settings = directory, settings
        self._positions: list[tuple[str, Position]] = []
        self._fingerprints = list(accumulate(files, _extend_fingerprint, initial=""))  # by file count

    def restore(self, writer: DatasetWriter) -> Position:
        """Set writer to the last position whose input files are unchanged, and return it."""
        if not self.path.exists():
            return Position()
        try:
            checkpoint = msgspec.json.decode(self.path.read_bytes(), type=_Checkpoint)
        except msgspec.DecodeError as error:
            raise UserError(f"{self.path} is damaged ({error}); delete {self._directory} to start again") from error
        for name in self._settings | checkpoint.settings:
            if (previous := checkpoint.settings.get(name)) != (value := self._settings.get(name)):
                raise UserError(
                    f"{self._directory} is an unfinished dataset with {name}={previous}, not {value}; "
                    "repeat the earlier arguments to resume, or delete it"
                )
        self._positions = [entry for entry in checkpoint.positions if entry[0] == self._get_fingerprint(entry[1])]
        position = self._positions[-1][1] if self._positions else Position()
        for split, token_count in position.token_counts.items():
            writer.splits[split].restore_prefix(checkpoint.shards[split], token_count)
        return position

    def save(self, writer: DatasetWriter, *positions: Position) -> None:
        """Record positions, of which the last is the writer's."""
        entries = [(self._get_fingerprint(position), position) for position in positions]
        self._positions = [entry for entry in self._positions if entry[1].segment_count == 0]
        self._positions += entries
        shards = writer.sync_shards()
        content = msgspec.json.encode(_Checkpoint(self._settings, shards, self._positions))
        write_durably(self.path, [content], private=True)
        writer.delete_other_shards(shards)

    def discard_partial_file(self) -> None:
        """Keep only positions between files. An archive's checksum follows its text, so a part of one is unverified."""
        if self.path.exists():
            checkpoint = msgspec.json.decode(self.path.read_bytes(), type=_Checkpoint)
            positions = [entry for entry in checkpoint.positions if entry[1].segment_count == 0]
            content = msgspec.json.encode(msgspec.structs.replace(checkpoint, positions=positions))
            write_durably(self.path, [content], private=True)

    def _get_fingerprint(self, position: Position) -> str:
        file_count = position.file_index + bool(position.segment_count)
        return self._fingerprints[file_count] if file_count < len(self._fingerprints) else "absent"


def _extend_fingerprint(fingerprint: str, file: InputFile) -> str:
    return compute_digest(ascii((fingerprint, file.path.name, file.byte_count, file.version)).encode())
