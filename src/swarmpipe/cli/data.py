"""The `data prepare` command."""

import argparse
import sys
import time
from datetime import timedelta
from pathlib import Path

PROGRESS_INTERVAL_S = 2.0
PROGRESS_INTERVAL_FRACTION = 0.02  # of the elapsed time, so that the log of a long job stays short


def add_commands(subparsers: "argparse._SubParsersAction[argparse.ArgumentParser]") -> None:
    commands = subparsers.add_parser("data", help="prepare training data").add_subparsers(
        metavar="COMMAND", required=True
    )
    summary = "turn text, JSON Lines or Parquet into token shards and private held-out splits"
    parser = commands.add_parser("prepare", help=summary, description=summary)
    parser.add_argument(
        "inputs",
        metavar="INPUT",
        type=Path,
        nargs="+",
        help="a file or directory; .gz, .zst, .bz2 and .xz are read too",
    )
    parser.add_argument("--output-directory", metavar="DIR", type=Path, required=True, help="must be absent or empty")
    parser.add_argument(
        "--tokenizer",
        metavar="NAME",
        help="a Hugging Face Hub name, or a path to tokenizer.json (default: UTF-8 bytes)",
    )
    parser.add_argument(
        "--end-token", metavar="TOKEN", help="terminates each document (default: the tokenizer's end-of-text token)"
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
    parser.set_defaults(run=run_prepare)


def run_prepare(arguments: argparse.Namespace) -> None:
    from swarmpipe.data.dataset import Dataset
    from swarmpipe.data.documents import DocumentReader, InputOptions
    from swarmpipe.data.manifest import HELDOUT_DIRECTORY
    from swarmpipe.data.preparation import prepare_dataset
    from swarmpipe.data.tokenization import create_encoder

    options = InputOptions(format=arguments.format, text_field=arguments.text_field, encoding=arguments.encoding)
    reader = DocumentReader(arguments.inputs, options)
    encoder = create_encoder(arguments.tokenizer, arguments.end_token)
    start_time, next_report_s = time.monotonic(), PROGRESS_INTERVAL_S

    def report_progress(document_count: int) -> None:
        nonlocal next_report_s
        elapsed_s = time.monotonic() - start_time
        if elapsed_s < next_report_s:
            return
        next_report_s = elapsed_s + max(PROGRESS_INTERVAL_S, PROGRESS_INTERVAL_FRACTION * elapsed_s)
        fraction = reader.get_read_byte_count() / reader.total_byte_count
        remaining_time = timedelta(seconds=round(elapsed_s / fraction - elapsed_s))
        print(
            f"{fraction:4.0%} of {reader.total_byte_count / 1e6:,.0f} MB, {document_count:,} documents, "
            f"{remaining_time} remaining",
            file=sys.stderr,
        )

    directory = arguments.output_directory
    token_counts = prepare_dataset(reader, encoder, directory, arguments.heldout_fraction, report_progress)
    for split, token_count in token_counts.items():
        print(f"{split + ' tokens':<16} {token_count:,}")
    print(f"vocabulary size  {encoder.vocabulary_size:,}")
    print(f"digest           {Dataset.open(str(directory)).digest.hex()}")
    print(f"Wrote {directory}.")
    print(f"Keep {directory / HELDOUT_DIRECTORY} private: only coordinators and the referee need it.")
