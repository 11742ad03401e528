"""The `data` commands."""

import argparse
import os
import sys
import time
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING

from swarmpipe.cli.arguments import add_command, parse_count, parse_path
from swarmpipe.runtime.errors import UserError

if TYPE_CHECKING:
    from swarmpipe.data.resumption import Position

PROGRESS_INTERVAL_S = 2.0
PROGRESS_INTERVAL_FRACTION = 0.02  # of the elapsed time, so that the log of a long job stays short
LISTED_PATH_COUNT = 10


def add_commands(subparsers: "argparse._SubParsersAction[argparse.ArgumentParser]") -> None:
    commands = subparsers.add_parser("data", help="prepare training data").add_subparsers(
        metavar="COMMAND", required=True
    )
    summary = "turn text, JSON Lines or Parquet into token shards and private held-out splits"
    parser = commands.add_parser("prepare", help=summary, description=summary)
    parser.add_argument(
        "inputs",
        metavar="INPUT",
        type=lambda text: text if "://" in text else parse_path(text),
        nargs="+",
        help="a file or directory, s3://BUCKET/PREFIX or hf://datasets/OWNER/NAME[@REVISION][/PATH]; "
        ".gz, .zst, .bz2 and .xz are read too",
    )
    parser.add_argument(
        "--output-directory",
        metavar="DIR",
        type=Path,
        required=True,
        help="absent or empty; an unfinished one is resumed",
    )
    parser.add_argument(
        "--tokenizer",
        metavar="NAME",
        help="a Hugging Face Hub name, a model directory or a tokenizer.json (default: UTF-8 bytes)",
    )
    parser.add_argument(
        "--end-token", metavar="TOKEN", help="terminates each document (default: the tokenizer's end-of-text token)"
    )
    parser.add_argument(
        "--allow-text-loss", action="store_true", help="accept and count documents whose text the tokenizer changes"
    )
    parser.add_argument(
        "--format",
        choices=["lines", "files", "jsonl", "parquet"],
        help="lines: each line of text is a document; files: each text file is a document "
        "(default: by suffix, with lines for .txt)",
    )
    parser.add_argument(
        "--text-field", metavar="NAME", default="text", help="JSON key or Parquet column (default: text)"
    )
    parser.add_argument("--encoding", default="utf-8", help="of text and JSON Lines (default: utf-8)")
    parser.add_argument(
        "--heldout-fraction",
        metavar="FRACTION",
        type=float,
        default=0.01,
        help="share of the documents in each of the two held-out splits (default: 0.01)",
    )
    parser.add_argument("--jobs", metavar="N", type=parse_count, help="processes that tokenize (default: one a CPU)")
    parser.add_argument(
        "--part", metavar="I/N", type=parse_part, help="prepare only part I of N, from 1, for `data merge`"
    )
    parser.set_defaults(run=run_prepare)

    parser = add_command(commands, "merge", "join the parts of `data prepare --part` into the dataset of one machine")
    parser.add_argument("directories", metavar="PART", type=Path, nargs="+", help="every part, in any order")
    parser.add_argument("--output-directory", metavar="DIR", type=Path, required=True, help="absent or empty")
    parser.set_defaults(run=run_merge)


def parse_part(text: str) -> tuple[int, int]:
    index, _, count = text.partition("/")
    if not (index.isdecimal() and count.isdecimal() and 1 <= int(index) <= int(count)):
        raise argparse.ArgumentTypeError(f"{text!r} is not I/N with 1 <= I <= N")
    return int(index), int(count)


def run_merge(arguments: argparse.Namespace) -> None:
    from swarmpipe.data.dataset import Dataset
    from swarmpipe.data.parts import merge_parts

    for split, token_count in merge_parts(arguments.directories, directory := arguments.output_directory).items():
        print(f"{split + ' tokens':<16} {token_count:,}")
    print(f"digest           {Dataset.open(str(directory)).digest.hex()}")
    print(f"Wrote {directory}.")


class ProgressLog:
    def __init__(self, total_byte_count: int) -> None:
        self._total_byte_count = total_byte_count
        self._start: tuple[float, int] | None = None  # time and byte count; a resumed job does not start at 0
        self._next_report_s = PROGRESS_INTERVAL_S

    def report_progress(self, position: "Position", byte_count: int) -> None:
        start_time, start_byte_count = self._start = self._start or (time.monotonic(), byte_count)
        elapsed_s = time.monotonic() - start_time
        if elapsed_s < self._next_report_s:
            return
        self._next_report_s = elapsed_s + max(PROGRESS_INTERVAL_S, PROGRESS_INTERVAL_FRACTION * elapsed_s)
        remaining_s = elapsed_s * max(0, self._total_byte_count - byte_count) / max(1, byte_count - start_byte_count)
        print(
            f"{byte_count / self._total_byte_count:4.0%} of {self._total_byte_count / 1e6:,.0f} MB, "
            f"{position.document_count:,} documents, {timedelta(seconds=round(remaining_s))} remaining",
            file=sys.stderr,
        )


def run_prepare(arguments: argparse.Namespace) -> None:
    from swarmpipe.data.dataset import Dataset
    from swarmpipe.data.documents import InputOptions
    from swarmpipe.data.encoding_pool import SegmentEncoder
    from swarmpipe.data.file_copies import remove_copies
    from swarmpipe.data.input_files import list_input_files
    from swarmpipe.data.manifest import HELDOUT_DIRECTORY
    from swarmpipe.data.parts import select_part
    from swarmpipe.data.preparation import prepare_dataset
    from swarmpipe.data.tokenization import create_encoder
    from swarmpipe.runtime.formatting import escape_text
    from swarmpipe.runtime.machine import count_usable_cpus

    os.environ["TOKENIZERS_PARALLELISM"] = "false"  # Each process uses one CPU.
    try:
        "".encode(arguments.encoding)
    except LookupError as error:
        raise UserError(f"--encoding: {error}") from error
    options = InputOptions(format=arguments.format, text_field=arguments.text_field, encoding=arguments.encoding)
    files, skipped_paths = list_input_files(arguments.inputs, options.format, arguments.output_directory)
    encoder, directory = create_encoder(arguments.tokenizer, arguments.end_token), arguments.output_directory
    files, copied_paths = remove_copies(files, options)
    files, plan = select_part(files, *arguments.part) if arguments.part else (files, None)
    result = prepare_dataset(
        arguments.inputs,
        files,
        SegmentEncoder(encoder, options, arguments.heldout_fraction, arguments.allow_text_loss),
        directory,
        arguments.jobs or count_usable_cpus(),
        ProgressLog(sum(file.byte_count for file in files)).report_progress,
        plan,
    )
    for split, token_count in result.token_counts.items():
        print(f"{split + ' tokens':<16} {token_count:,}")
    print(f"vocabulary size  {encoder.vocabulary_size:,}")
    print(f"end token        {encoder.end_token!r}")
    if not plan:
        print(f"digest           {Dataset.open(str(directory)).digest.hex()}")
    print(f"documents        {result.document_count:,} from {len(files):,} files")
    print(f"skipped records  {result.null_count:,} null, {result.blank_count:,} blank")
    if result.changed_count:
        print(f"changed text     {result.changed_count:,} documents")
    for label, paths in (
        ("skipped files", skipped_paths),
        ("skipped copies", copied_paths),
        ("empty files", [f.path for f in files if not f.byte_count]),
    ):
        if paths:
            names = [*map(str, paths[:LISTED_PATH_COUNT]), *(["..."] if paths[LISTED_PATH_COUNT:] else [])]
            print(f"{label:<16} {len(paths):,}: {escape_text(', '.join(names))}")
    print(f"Wrote {directory}." + " Pass it to `swarmpipe data merge` with the other parts." * bool(plan))
    print(f"Keep {directory / HELDOUT_DIRECTORY} private: only coordinators and the referee need it.")
