"""The `export` command."""

import argparse
from pathlib import Path

from swarmpipe.cli.arguments import Subparsers, add_command, add_run_arguments, get_run_location, parse_index


def add_commands(subparsers: Subparsers) -> None:
    parser = add_command(subparsers, "export", "write a saved step as a Hugging Face Llama directory")
    add_run_arguments(parser)
    parser.add_argument("--output-directory", metavar="DIR", type=Path, required=True)
    parser.add_argument("--step", metavar="N", type=parse_index, help="(default: the latest saved step)")
    parser.add_argument("--dataset", metavar="DIR|URL", help="supplies the tokenizer (default: the run's dataset)")
    parser.set_defaults(run=run_export)


def run_export(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.model_export import export_step

    step = export_step(get_run_location(arguments), arguments.step, arguments.dataset, arguments.output_directory)
    print(f"Wrote step {step} to {arguments.output_directory}.")
