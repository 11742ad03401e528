"""The `export` command."""

import argparse
from pathlib import Path

from swarmpipe.cli.arguments import Subparsers, add_command, add_run_arguments, get_run_location, parse_index
from swarmpipe.runtime.errors import UserError


def add_commands(subparsers: Subparsers) -> None:
    parser = add_command(subparsers, "export", "write a saved step as a Hugging Face Llama directory")
    add_run_arguments(parser)
    parser.add_argument(
        "--output-directory", metavar="DIR", type=Path, help="(default with --push-to-hub: ./NAME-step-N)"
    )
    parser.add_argument("--step", metavar="N", type=parse_index, help="(default: the latest saved step)")
    parser.add_argument("--dataset", metavar="DIR|URL", help="supplies the tokenizer (default: the run's dataset)")
    parser.add_argument("--dtype", choices=["float32", "bfloat16"], default="float32", help="(default: float32)")
    parser.add_argument("--push-to-hub", metavar="ORG/NAME", help="also publish it, with the token of `hf auth login`")
    parser.add_argument("--private", action="store_true", help="publish it in a private repository")
    parser.set_defaults(run=run_export)


def run_export(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.model_export import export_step

    location, repository = get_run_location(arguments), arguments.push_to_hub
    if repository is None and (arguments.output_directory is None or arguments.private):
        raise UserError("--private needs --push-to-hub" if arguments.private else "--output-directory is required")
    if repository is not None:
        from swarmpipe.operations import hub_upload

        repository = hub_upload.create_repository(repository, arguments.private)
    title = (repository or "").rpartition("/")[2]
    options = arguments.dataset, arguments.output_directory, arguments.dtype, title
    step, directory, file_names = export_step(location, arguments.step, *options)
    print(f"Wrote step {step} to {directory}.", flush=True)
    if repository is not None:
        hub_upload.upload_files(repository, directory, file_names, step)
        print(f"Published it as {repository}.")
