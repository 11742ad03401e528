"""Open bugs of `data prepare`."""

import json
from pathlib import Path

import pytest

from tests.cli.commands import run_command
from tests.known_bugs.marks import mark_open, require_setup

PREPARE = ("data", "prepare", "--heldout-fraction=0.2", "--jobs=1")


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def encode_json_lines(texts):
    return "".join(json.dumps({"text": text}) + "\n" for text in texts).encode()


def read_training_lines(directory):
    tokens = b"".join(path.read_bytes() for path in Path(directory).glob("*.tokens"))
    return {line for line in tokens.splitlines() if line}


@pytest.mark.parametrize(
    "ending", ["", pytest.param("\n", marks=mark_open("t-clients-2: only `files` trims newlines"))]
)
def test_text_has_the_same_split_as_a_file_and_in_json_lines(ending):
    texts = [f"document {index:03} {'word ' * 40}end{ending}" for index in range(200)]
    Path("sources").mkdir()
    for index, text in enumerate(texts):
        Path(f"sources/{index:03}.txt").write_text(text)
    Path("sources.jsonl").write_bytes(encode_json_lines(texts))
    run_command(*PREPARE, "sources", "--format=files", "--output-directory=files")
    run_command(*PREPARE, "sources.jsonl", "--output-directory=jsonl")
    require_setup(read_training_lines("files"), "training documents")
    assert read_training_lines("files") == read_training_lines("jsonl")
