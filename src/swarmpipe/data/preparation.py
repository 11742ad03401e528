"""Streams a corpus through an encoder into a dataset. Neither --jobs nor interruptions change the result."""

import math
import time
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import closing
from itertools import accumulate, islice
from pathlib import Path

import msgspec
from msgspec.structs import replace

from swarmpipe.data.documents import Segment, parse_segment, read_segments, select_documents
from swarmpipe.data.encoding_pool import EncodedSegment, SegmentEncoder, encode_segments
from swarmpipe.data.input_files import InputFile
from swarmpipe.data.manifest import PART_NAME, compute_digest
from swarmpipe.data.parts import Part, PartPlan
from swarmpipe.data.resumption import CheckpointFile, Position
from swarmpipe.data.writer import DatasetWriter, open_output_directory
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import write_durably

CHECKPOINT_INTERVAL_S = 30.0
SAMPLE_FILE_COUNT = 16
SAMPLE_LENGTH = 1 << 16  # characters of each file


def prepare_dataset(
    paths: Sequence[Path | str],
    files: Sequence[InputFile],
    segment_encoder: SegmentEncoder,
    output_directory: Path,
    process_count: int,
    report_progress: Callable[[Position, int], None],
    plan: PartPlan | None = None,
) -> Position:
    """Return the final counts. files are those of paths, or those of one part, with its plan.

    report_progress receives the position and the number of input bytes read, after each segment.
    """
    encoder, heldout_fraction = segment_encoder.encoder, segment_encoder.heldout_fraction
    if not 0 < heldout_fraction < 0.5:
        raise UserError(f"--heldout-fraction={heldout_fraction} must be above 0 and below 0.5")
    _check_tokenizer(files, segment_encoder)
    writer = DatasetWriter(output_directory, encoder.vocabulary_size, encoder.tokenizer_json)
    settings, inputs = (
        _describe_settings(segment_encoder),
        [p if isinstance(p, str) else str(p.resolve()) for p in paths],
    )
    selection = {"INPUT": ascii(inputs)} | ({"--part": f"{plan.index}/{plan.count}"} if plan else {})
    checkpoint = CheckpointFile(output_directory, files, selection | settings)
    file_indices = {id(file): index for index, file in enumerate(files)}
    file_offsets = list(accumulate((file.byte_count for file in files), initial=0))

    def read_remaining_segments(start: Position) -> Iterator[Segment]:
        for index, file in enumerate(files[start.file_index :]):
            yield from islice(read_segments(file, segment_encoder.options), 0 if index else start.segment_count, None)

    def encode_remaining_segments(start: Position) -> Generator[tuple[Segment, EncodedSegment], None, None]:
        try:
            yield from encode_segments(segment_encoder, read_remaining_segments(start), process_count)
        except UserError:
            checkpoint.discard_partial_file()
            raise

    with open_output_directory(output_directory, should_keep=checkpoint.path.exists):
        position = checkpoint.restore(writer)
        file_starts: list[Position] = []  # the latest one, if it is not saved yet
        save_time = time.monotonic()
        with closing(encode_remaining_segments(position)) as results:
            for segment, result in results:
                if (file_index := file_indices[id(segment.file)]) != position.file_index:
                    position = replace(position, file_index=file_index, segment_count=0)
                    file_starts = [position]
                for split, tokens in result.tokens.items():
                    writer.splits[split].append_tokens(tokens)
                position = Position(
                    file_index,
                    position.segment_count + 1,
                    position.document_count + result.document_count,
                    position.null_count + result.null_count,
                    position.blank_count + result.blank_count,
                    writer.get_token_counts(),
                    position.changed_count + result.changed_count,
                )
                if time.monotonic() >= save_time + CHECKPOINT_INTERVAL_S:
                    checkpoint.save(writer, *file_starts, position)
                    file_starts, save_time = [], time.monotonic()
                report_progress(position, file_offsets[file_index] + segment.read_byte_count)
        if position.document_count == 0 and not plan:
            raise UserError(f"the inputs contain no documents, and {position.null_count} null texts")
        shards = writer.sync_shards()
        if plan:
            part = Part(
                plan=plan,
                settings=settings,
                vocabulary_size=encoder.vocabulary_size,
                tokenizer_json=encoder.tokenizer_json,
                heldout_fraction=heldout_fraction,
                document_count=position.document_count,
                shards=shards,
            )
            write_durably(output_directory / PART_NAME, [msgspec.json.encode(part)], private=True)
        else:
            writer.write_manifests(shards, position.document_count, heldout_fraction)
        checkpoint.path.unlink(missing_ok=True)
        writer.delete_other_shards(shards)
    return position


def _check_tokenizer(files: Sequence[InputFile], segment_encoder: SegmentEncoder) -> None:
    """Test the tokenizer on the start of evenly spaced files, before anything is written."""
    options = segment_encoder.options
    for file in files[:: math.ceil(len(files) / SAMPLE_FILE_COUNT) or 1]:
        for segment in islice(read_segments(file, options, SAMPLE_LENGTH), 1):
            texts = select_documents(parse_segment(segment, options))
            segment_encoder.encode_documents(texts, file.path)
            segment_encoder.encoder.check_source_ids(texts)


def _describe_settings(segment_encoder: SegmentEncoder) -> dict[str, str]:
    encoder, options = segment_encoder.encoder, segment_encoder.options
    settings = {
        "--tokenizer": encoder.tokenizer_json and compute_digest(encoder.tokenizer_json.encode())[:16],
        "--end-token": encoder.end_token,
        "--format": options.format,
        "--text-field": options.text_field,
        "--encoding": options.encoding,
        "--heldout-fraction": segment_encoder.heldout_fraction,
    }
    return {name: ascii(value) for name, value in settings.items()}
