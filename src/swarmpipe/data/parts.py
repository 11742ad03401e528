"""A corpus that several machines prepare. Each encodes consecutive files, so their tokens only need concatenating."""

from collections.abc import Sequence
from itertools import accumulate
from pathlib import Path

import msgspec

from swarmpipe.data.input_files import InputFile
from swarmpipe.data.manifest import HELDOUT_DIRECTORY, PART_NAME, Shard, Split, compute_digest
from swarmpipe.data.source import DatasetSource
from swarmpipe.data.writer import DatasetWriter, open_output_directory
from swarmpipe.runtime.errors import UserError


class PartPlan(msgspec.Struct, frozen=True):
    index: int  # from 1
    count: int
    files_digest: str  # of the names, sizes and formats of the whole corpus


class Part(msgspec.Struct, frozen=True, kw_only=True):
    plan: PartPlan
    settings: dict[str, str]  # the options that decide the tokens
    vocabulary_size: int
    tokenizer_json: str | None
    heldout_fraction: float
    document_count: int
    shards: dict[Split, list[Shard]]


def select_part(files: Sequence[InputFile], index: int, count: int) -> tuple[list[InputFile], PartPlan]:
    """A file belongs to the part in whose share of the bytes its middle is."""
    offsets = list(accumulate((file.byte_count for file in files), initial=0))
    selected_files = [
        file
        for file, offset in zip(files, offsets, strict=False)
        if (2 * offset + file.byte_count) * count // (2 * offsets[-1] + 1) == index - 1
    ]
    digest = compute_digest(ascii([(file.path.name, file.byte_count, file.format) for file in files]).encode())
    return selected_files, PartPlan(index, count, digest)


def merge_parts(directories: Sequence[Path], output_directory: Path) -> dict[Split, int]:
    """Write the dataset that one machine would have written, and return each split's token count."""
    parts = sorted(((_read_part(path), path) for path in directories), key=lambda item: item[0].plan.index)
    first, first_path = parts[0]
    for part, path in parts:
        differences = [name for name, value in first.settings.items() if part.settings.get(name) != value]
        differences += ["input files"] * (part.plan.files_digest != first.plan.files_digest)
        differences += ["number of parts"] * (part.plan.count != first.plan.count)
        if differences:
            raise UserError(f"{path} and {first_path} differ in their {', '.join(differences)}")
    if (indices := [part.plan.index for part, _ in parts]) != list(range(1, first.plan.count + 1)):
        raise UserError(f"the directories have parts {indices}; expected each of 1 to {first.plan.count} once")
    writer = DatasetWriter(output_directory, first.vocabulary_size, first.tokenizer_json)
    with open_output_directory(output_directory):
        for part, path in parts:
            for split, shards in part.shards.items():
                source = DatasetSource(str(path if split == "training" else path / HELDOUT_DIRECTORY), None)
                for shard in shards:
                    writer.splits[split].append_tokens(source.read_file(shard.name, shard.digest))
        merged_shards = writer.sync_shards()
        writer.write_manifests(merged_shards, sum(part.document_count for part, _ in parts), first.heldout_fraction)
        writer.delete_other_shards(merged_shards)
    return writer.get_token_counts()


def _read_part(directory: Path) -> Part:
    try:
        return msgspec.json.decode((directory / PART_NAME).read_bytes(), type=Part)
    except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise UserError(f"{directory} is not the finished output of `data prepare --part`: {error}") from error
