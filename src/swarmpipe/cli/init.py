"""The `init` command."""

import argparse
from pathlib import Path

from swarmpipe.cli.arguments import Subparsers, add_command, parse_count
from swarmpipe.config.presets import PRESETS, STAGE_COUNTS
from swarmpipe.runtime.errors import UserError

_TEMPLATE_OPTIONS = ("dataset", "model", "initial_weights", "stage_count", "coordinator", "referee", "relay")


def add_commands(subparsers: Subparsers) -> None:
    parser = add_command(subparsers, "init", "write a run's configuration, then create the directories of its lab")
    parser.add_argument("path", metavar="FILE", type=Path, help="the TOML configuration; written if it is absent")
    parser.add_argument(
        "--output-directory", metavar="DIR", type=Path, help="create the keys and directories of the run in FILE"
    )
    options = parser.add_argument_group("values for a new FILE")
    options.add_argument("--dataset", metavar="DIR|URL", help="the output of `swarmpipe data prepare`; required")
    options.add_argument("--model", choices=list(PRESETS), help="(default: small)")
    options.add_argument(
        "--initial-weights", metavar="DIR|NAME", help="a Hugging Face model to continue (default: random weights)"
    )
    options.add_argument(
        "--stage-count", metavar="N", type=parse_count, help="(default: 24 for 20b and 20b-moe, otherwise 4)"
    )
    options.add_argument(
        "--coordinator", metavar="HOST:PORT", action="append", help="1, 3 or 5 times (default: 127.0.0.1:7400)"
    )
    options.add_argument(
        "--referee", metavar="HOST:PORT", action="append", help="1 to 9 times (default: 127.0.0.1:7450)"
    )
    options.add_argument("--relay", metavar="HOST:PORT", action="append", help="any number of times (default: none)")
    parser.set_defaults(run=run_init)


def run_init(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.provisioning import create_output_directory, describe_startup, provision_lab
    from swarmpipe.operations.run_file import check_dataset, load_run_file
    from swarmpipe.operations.run_template import describe_run

    path, output_directory = arguments.path, arguments.output_directory
    if not path.exists():
        write_template(arguments)
        print(f"Wrote {path}.")
    elif given_options := [name for name in _TEMPLATE_OPTIONS if getattr(arguments, name) is not None]:
        raise UserError(f"{path} exists, so --{given_options[0].replace('_', '-')} has no effect; edit the file")
    run_file = load_run_file(path)
    check_dataset(run_file)
    print(describe_run(run_file.config))
    if output_directory is None:
        print(f"{path} is valid. Next: swarmpipe plan {path}; swarmpipe init {path} --output-directory lab")
        return
    with create_output_directory(output_directory) as directory:
        provision_lab(run_file, directory)
    print(describe_startup(output_directory))


def write_template(arguments: argparse.Namespace) -> None:
    import tomllib

    from swarmpipe.data.dataset import Dataset
    from swarmpipe.data.locations import redact_location
    from swarmpipe.operations.run_file import check_dataset, parse_run_file, resolve_dataset
    from swarmpipe.operations.run_template import render_run_file
    from swarmpipe.storage.files import create_directory, write_durably

    if arguments.dataset is None:
        raise UserError(f"{arguments.path} does not exist; to write it, give --dataset (see `swarmpipe data prepare`)")
    dataset = resolve_dataset(arguments.dataset, Path.cwd())
    model = arguments.model or "small"
    run_values = {"model": model, "stage_count": arguments.stage_count or STAGE_COUNTS.get(model, 4)}
    if arguments.initial_weights is None:
        run_values["vocabulary_size"] = Dataset.open(dataset).vocabulary_size
    else:
        run_values["initial_weights"] = arguments.initial_weights
    coordinators, referees = arguments.coordinator or ["127.0.0.1:7400"], arguments.referee or ["127.0.0.1:7450"]
    text = render_run_file(run_values, dataset, coordinators, referees, arguments.relay or [])
    check_dataset(parse_run_file(tomllib.loads(text), arguments.path))
    create_directory(arguments.path.parent)
    write_durably(arguments.path, [text.encode()], private=redact_location(dataset) != dataset)
