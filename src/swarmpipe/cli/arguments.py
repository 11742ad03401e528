"""Argument types and options that several commands share."""

import argparse
import math
import re
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeAlias

if TYPE_CHECKING:
    from swarmpipe.operations.runs import RunLocation

Subparsers: TypeAlias = "argparse._SubParsersAction[argparse.ArgumentParser]"


class CommandParser(argparse.ArgumentParser):
    """Applies parse_path to every argument with type=Path. Subparsers inherit this class."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.register("type", Path, parse_path)


def add_command(subparsers: Subparsers, name: str, summary: str) -> argparse.ArgumentParser:
    return subparsers.add_parser(name, help=summary, description=summary)


def add_command_group(subparsers: Subparsers, name: str, summary: str) -> Subparsers:
    return add_command(subparsers, name, summary).add_subparsers(metavar="COMMAND", required=True)


def add_run_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "location", metavar="RUN", help="the output directory of `local` or `init`, or a coordinator's HOST:PORT"
    )
    parser.add_argument(
        "--admin-directory",
        metavar="DIR",
        type=Path,
        default=Path("lab/admin"),
        help="the credentials to use with HOST:PORT (default: %(default)s)",
    )


def get_run_location(arguments: argparse.Namespace) -> "RunLocation":
    from swarmpipe.operations.runs import locate_run

    return locate_run(arguments.location, arguments.admin_directory)


def parse_path(text: str) -> Path:
    """Path would turn s3://bucket into the local directory s3:/bucket, and an empty string into "."."""
    if match := re.match(r"[a-zA-Z][a-zA-Z0-9+.-]+://", text):
        raise argparse.ArgumentTypeError(f"expected a local path, but got a URL that starts with {match[0]}")
    if re.match(r"([^/@]+@)?[\w.-]{2,}:(?!\d)", text):  # not a Windows drive, or a time of day in a name
        raise argparse.ArgumentTypeError(
            "expected a local path, but got HOST:PATH, as for scp or rclone; write ./ before a local name with a colon"
        )
    if not text:
        raise argparse.ArgumentTypeError("expected a path, but got an empty string")
    return Path(text)


def parse_path_or_url(text: str) -> str:
    if "://" not in text:
        parse_path(text)
    return text


def parse_positive_number(text: str) -> float:
    try:
        if 0 < (value := float(text)) < math.inf:
            return value
    except ValueError:
        pass
    raise argparse.ArgumentTypeError(f"{text!r} is not a positive number")


def parse_index(text: str) -> int:
    if not text.isdecimal() or int(text) >= 2**62:
        raise argparse.ArgumentTypeError(f"{text!r} is not a non-negative integer")
    return int(text)


def parse_count(text: str) -> int:
    if not text.isdecimal() or not 0 < int(text) < 2**62:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive integer")
    return int(text)
