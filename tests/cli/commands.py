"""Runs the command in this process."""

import contextlib
import io
from unittest import mock

from swarmpipe.cli.main import main


def capture_command(*arguments):
    """Return (exit status, stdout, stderr).

    `join` must not lower this process's priority, which the subprocesses of all its later tests would inherit.
    """
    output, errors = io.StringIO(), io.StringIO()
    with (
        contextlib.redirect_stdout(output),
        contextlib.redirect_stderr(errors),
        mock.patch("swarmpipe.volunteer.yielding.lower_priority"),
    ):
        try:
            exit_status = main([str(argument) for argument in arguments])
        except SystemExit as error:
            exit_status = error.code
    return exit_status, output.getvalue(), errors.getvalue()


def run_command(*arguments):
    exit_status, output, errors = capture_command(*arguments)
    assert exit_status == 0, output + errors
    return output


def get_error(*arguments):
    """Return the message of a command that must fail."""
    exit_status, output, errors = capture_command(*arguments)
    assert exit_status != 0, output
    assert errors.count("error:") == 1, errors
    return errors.rpartition("error: ")[2].strip()
