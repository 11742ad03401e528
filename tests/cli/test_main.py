import argparse
import subprocess
import sys
from pathlib import Path

import pytest

from swarmpipe.cli.arguments import parse_path
from swarmpipe.cli.main import create_parser
from tests.cli.commands import get_error, run_command
from tests.ledger.run_log import RunLog


def list_commands(parser, prefix=()):
    for action in parser._actions:
        if isinstance(action, argparse._SubParsersAction):
            for name, subparser in action.choices.items():
                yield (*prefix, name)
                yield from list_commands(subparser, (*prefix, name))


def test_every_command_has_help():
    commands = list(list_commands(create_parser()))
    assert {("join",), ("ledger", "export"), ("admin", "restore"), ("data", "prepare")} < set(commands)
    for command in commands:
        assert f"usage: swarmpipe {' '.join(command)}" in run_command(*command, "--help")


@pytest.mark.parametrize(
    ("statement", "excluded_modules"),
    [
        ("from swarmpipe.cli.main import create_parser; create_parser()", {"numpy", "msgspec", "asyncio", "torch"}),
        (
            "import swarmpipe.operations.runs, swarmpipe.dashboard.collector, swarmpipe.dashboard.text",
            {"torch", "aiohttp"},
        ),
        ("import swarmpipe.operations.runs, swarmpipe.dashboard.text", {"numpy"}),
        ("import swarmpipe.operations.lab_processes, swarmpipe.operations.model_export", {"torch"}),
    ],
)
def test_commands_do_not_import_slow_modules_that_they_do_not_use(statement, excluded_modules):
    output = subprocess.check_output([sys.executable, "-c", f"{statement}; import sys; print(*sys.modules)"], text=True)
    assert not excluded_modules & set(output.split())


@pytest.mark.parametrize(
    ("command", "message"),
    [
        ("status absent", "neither a directory nor the HOST:PORT"),
        ("status .", "holds no run"),
        ("status localhost:http", "not HOST:PORT"),
        ("status localhost:7400", "set --admin-directory"),
        ("export . --output-directory model", "holds no run"),
        ("coordinator .", "not a directory that `swarmpipe init` wrote"),
        ("referee absent", "not a directory that `swarmpipe init` wrote"),
        ("plan absent.toml", "cannot read absent.toml"),
        ("plan --model 20b --replicas 2", "below the 3 copies"),
        ("plan --model 20b --gflops nan", "not a positive number"),
        ("init run.toml", "give --dataset"),
        ("join hello", "an invite starts with"),
        ("join swarmpipe1-AAAA", "incomplete or mistyped"),
        ("volunteer drain --directory .", "no worker has run"),
    ],
)
def test_failure_names_its_cause(command, message, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    assert message in get_error(*command.split())
    assert not list(tmp_path.iterdir())


def test_closed_pipe_gives_no_traceback(tmp_path):
    log = RunLog(tmp_path, ["ada"])
    log.save_step(log.create_work(100, [20_000]))
    command = [sys.executable, "-m", "swarmpipe", "ledger", "export", tmp_path, "--hops"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        assert process.stdout.readline().startswith(b"epoch,batch_index,stage_index,node_id,step,state,verification")
        process.stdout.close()
        assert process.stderr.read() == b""


@pytest.mark.parametrize("url", ["s3://bucket/model", "hf://lab/model", "https://ada:secret@example.org/model"])
def test_url_is_never_taken_for_a_local_path(tmp_path, monkeypatch, url):
    monkeypatch.chdir(tmp_path)
    for command in (("export", "lab"), ("local",), ("init", "run.toml"), ("data", "prepare", ".")):
        error = get_error(*command, "--output-directory", url)
        assert "expected a local path" in error and "secret" not in error
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("destination", ["ada@nas:/backup", "nas.example.org:backup", "s3:/bucket/run", "b2:bucket"])
def test_remote_destination_is_never_taken_for_a_local_path(tmp_path, monkeypatch, destination):
    monkeypatch.chdir(tmp_path)
    for command in (("export", "lab"), ("admin", "backup", "lab")):
        assert "expected a local path" in get_error(*command, "--output-directory", destination)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("text", ["C:/runs", "backup-2027-01-10T01:00", "./nas:backup", "runs/a:b", "/a@b:c"])
def test_local_path_may_contain_a_colon(text):
    assert parse_path(text) == Path(text)


def test_closed_standard_output_is_an_error():
    command = ["sh", "-c", '"$0" -m swarmpipe plan --model tiny >&-', sys.executable]
    result = subprocess.run(command, capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (1, "swarmpipe: error: [Errno 9] Bad file descriptor\n")


def test_empty_invite_file_is_named_as_the_cause(tmp_path):
    (tmp_path / "invite.txt").touch()
    assert "the invite is empty" in get_error("join", tmp_path / "invite.txt", "--directory", tmp_path / "worker")
