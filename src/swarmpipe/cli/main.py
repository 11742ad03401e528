"""The `swarmpipe` command.

Every other module of this package has add_commands(subparsers), which sets run=function(arguments) -> exit status or
None. Those modules import their implementation inside that function, so that --help loads no dependency.
"""

import argparse
import atexit
import contextlib
import gc
import importlib
import io
import os
import pkgutil
import signal
import sys
from collections.abc import Sequence

from swarmpipe import cli
from swarmpipe.cli.arguments import CommandParser
from swarmpipe.protocol.versions import WIRE_VERSION
from swarmpipe.runtime.errors import ProtocolError, UnavailableError, UserError


class _PrintVersion(argparse.Action):
    def __call__(self, parser: argparse.ArgumentParser, *_: object, **__: object) -> None:
        from importlib.metadata import version  # not at the top: it slows every command

        print(f"swarmpipe {version('swarmpipe')}, wire version {WIRE_VERSION}")
        parser.exit()


def create_parser() -> argparse.ArgumentParser:
    parser = CommandParser(
        prog="swarmpipe",
        description="Pretrain one language model on volunteer machines with slow links, churn and cheaters.",
    )
    parser.add_argument("--version", action=_PrintVersion, nargs=0, help="show the release and its wire version")
    subparsers = parser.add_subparsers(metavar="COMMAND", required=True)
    for module_info in pkgutil.iter_modules(cli.__path__):
        if module_info.name not in ("main", "arguments", "appeals", "backup", "releases", "upgrade"):
            importlib.import_module(f"{cli.__name__}.{module_info.name}").add_commands(subparsers)
    return parser


def _occupy_standard_descriptors() -> None:
    """A file or socket would take the number of a closed standard stream. Output to such a stream stays an error."""
    while (descriptor := os.open(os.devnull, os.O_RDONLY)) <= 2:
        if descriptor == 1:
            sys.stdout = io.TextIOWrapper(io.FileIO(descriptor, "w"), write_through=True)
    os.close(descriptor)


def _discard_unwritable_errors() -> None:
    """The interpreter exits with status 120 if it cannot flush stderr, and a service manager would then restart it."""
    with contextlib.suppress(AttributeError, ValueError):  # stderr is None or closed
        try:
            sys.stderr.flush()
        except OSError:
            os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stderr.fileno())


def main(argv: Sequence[str] | None = None) -> int:
    if sys.platform != "win32":
        _occupy_standard_descriptors()
    arguments = create_parser().parse_args(argv)
    # numpy would start one spinning thread a core, which slows its import and escapes --threads. torch has its own.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    if isinstance(sys.stdout, io.TextIOWrapper):  # Windows redirects in a code page that lacks most characters.
        sys.stdout.reconfigure(errors="backslashreplace")
    atexit.register(gc.freeze)  # Finalization then skips its collections, which scan every imported module.
    atexit.register(_discard_unwritable_errors)
    try:
        exit_status = arguments.run(arguments) or 0
        sys.stdout.flush()
        return exit_status
    except KeyboardInterrupt:
        return 128 + signal.SIGINT
    except BrokenPipeError:
        # The reader of stdout exited. Redirect it, or the interpreter's final flush fails again.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        return 1
    except ModuleNotFoundError as error:
        remedy = "this command needs the extra `lab`: pip install 'WHEEL[lab]', or '.[lab]' in a clone"
        print(f"swarmpipe: error: {error}; {remedy}", file=sys.stderr)
        return 1
    except (UserError, UnavailableError, ProtocolError, OSError) as error:
        print(f"swarmpipe: error: {error}", file=sys.stderr)
        return 1
