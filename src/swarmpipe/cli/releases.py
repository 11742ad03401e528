"""The `admin` commands that sign and publish builds."""

import argparse
from pathlib import Path

from swarmpipe.cli.arguments import Subparsers, add_command, add_run_arguments, get_run_location, parse_index
from swarmpipe.runtime.errors import UserError

DEFAULT_SPREAD_MINUTES = 60  # 16 steps of 20b, and a drain takes 2 or 3


def add_admin_commands(commands: Subparsers) -> None:
    parser = add_command(commands, "new-release-key", "create the offline key that signs builds")
    parser.add_argument("directory", metavar="KEY", type=Path, help="a new directory")
    parser.add_argument("--url", required=True, help="at which releases are served, such as PUBLIC_URL/releases")
    parser.add_argument("--previous", metavar="KEY", type=Path, help="the key that the new one replaces")
    parser.set_defaults(run=run_new_release_key)

    signing = add_command(commands, "sign-release", "write a signed release to DIRECTORY/signed; needs no network")
    signing.set_defaults(run=run_sign_release)
    publishing = add_command(commands, "release", "publish signed builds, which the workers install by themselves")
    publishing.set_defaults(run=run_release)
    add_run_arguments(publishing)
    publishing.add_argument("--yes", action="store_true", help="confirm a lower version, or an unrelated key")
    for parser in (signing, publishing):
        parser.add_argument("directory", metavar="DIRECTORY", type=Path, help="has the builds of one version")
        parser.add_argument("--key", metavar="KEY", type=Path, required=parser is signing, help="sign with this key")
        parser.add_argument("--at-step", metavar="N", type=parse_index, help="workers switch from this step on")
        parser.add_argument(
            "--spread-minutes",
            metavar="M",
            type=parse_index,
            help=f"each at a random time within this period (default: {DEFAULT_SPREAD_MINUTES})",
        )


def run_new_release_key(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.releases.signing import create_release_key

    create_release_key(arguments.directory, arguments.url, arguments.previous)
    print(f"Wrote {arguments.directory}. Keep two copies offline: its holder can run programs on volunteers' machines.")


def run_sign_release(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.releases.signing import SIGNED_DIRECTORY_NAME, sign_release

    minutes = DEFAULT_SPREAD_MINUTES if arguments.spread_minutes is None else arguments.spread_minutes
    terms = sign_release(arguments.directory, arguments.key, arguments.at_step or 0, 60 * minutes)
    print(f"Signed release {terms.version} in {arguments.directory / SIGNED_DIRECTORY_NAME}.")


def run_release(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.releases.publishing import publish_release, read_release
    from swarmpipe.operations.releases.signing import SIGNED_DIRECTORY_NAME

    live, directory = get_run_location(arguments).require_live(), arguments.directory / SIGNED_DIRECTORY_NAME
    if arguments.key:
        run_sign_release(arguments)
    elif arguments.at_step is not None or arguments.spread_minutes is not None:
        raise UserError("--at-step and --spread-minutes are signed, so they need --key, or `admin sign-release`")
    elif not directory.is_dir():
        raise UserError(f"{directory} does not exist; give --key, or run `swarmpipe admin sign-release` first")
    index, terms = read_release(directory)
    live.execute(lambda client: publish_release(client.store, directory, index, arguments.yes))
    print(
        f"Published release {terms.version} for {terms.url}, with {len(index.build_names)} builds. Workers switch "
        f"within {terms.spread_s // 60} minutes from step {terms.at_step} on; `swarmpipe status` counts them."
    )
