import gzip
import json
import os
from functools import partial

import pytest

from swarmpipe.cli import data as data_command
from swarmpipe.data import documents, preparation
from swarmpipe.data.writer import DatasetWriter, write_dataset
from tests.cli.commands import capture_command, get_error, run_command

SHARD_TOKEN_COUNT = 700
PARTS = [[f"document {part}.{index}" for index in range(100)] for part in range(3)]


@pytest.fixture(autouse=True)
def create_corpus(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(documents, "SEGMENT_LENGTH", 500)
    monkeypatch.setattr(preparation, "CHECKPOINT_INTERVAL_S", 0)
    monkeypatch.setattr(preparation, "DatasetWriter", partial(DatasetWriter, shard_token_count=SHARD_TOKEN_COUNT))
    (tmp_path / "corpus").mkdir()
    for index, part in enumerate(PARTS):
        write_part(tmp_path, index, part)


def write_part(directory, index, texts):
    (directory / "corpus" / f"{index}.jsonl").write_text("".join(json.dumps({"text": text}) + "\n" for text in texts))


def create_command(job_count=1):
    return ["data", "prepare", "corpus", "--output-directory=dataset", "--heldout-fraction=0.1", f"--jobs={job_count}"]


def read_files(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def check_dataset(directory):
    """Compare with the documents written in order by one process, without a checkpoint."""
    texts = [f"{text}\n".encode() for part in PARTS for text in part]
    options = {"vocabulary_size": 256, "tokenizer_json": None, "shard_token_count": SHARD_TOKEN_COUNT}
    write_dataset(directory / "expected", texts, heldout_fraction=0.1, **options)
    assert read_files(directory / "dataset") == read_files(directory / "expected")


def record_positions(monkeypatch, interrupt_count=None):
    positions = []

    def report_progress(_, position, byte_count):
        positions.append(position)
        if len(positions) == interrupt_count:
            raise KeyboardInterrupt

    monkeypatch.setattr(data_command.ProgressLog, "report_progress", report_progress)
    return positions


def test_resumed_command_does_not_read_its_output_under_an_input(tmp_path, monkeypatch):
    command = ["data", "prepare", ".", "--output-directory=dataset", "--heldout-fraction=0.1", "--jobs=1"]
    record_positions(monkeypatch, interrupt_count=5)
    assert capture_command(*command)[0] != 0 and (tmp_path / "dataset/heldout/checkpoint.json").exists()
    record_positions(monkeypatch)
    run_command(*command)
    check_dataset(tmp_path)


def test_earlier_dataset_under_an_input_is_skipped(tmp_path):
    run_command("data", "prepare", "corpus", "--output-directory=corpus/earlier", "--heldout-fraction=0.1")
    assert "corpus/earlier" in run_command(*create_command())
    check_dataset(tmp_path)


def test_several_processes_write_the_same_dataset(tmp_path):
    run_command(*create_command(3))
    check_dataset(tmp_path)


@pytest.mark.parametrize("interrupt_count", [1, 4, 6])
def test_interrupted_job_repeats_no_segment(tmp_path, monkeypatch, interrupt_count):
    document_counts, exit_status = [], 1
    while exit_status:
        positions = record_positions(monkeypatch, interrupt_count)
        exit_status, output, _ = capture_command(*create_command())
        assert exit_status in (0, 130)
        assert (tmp_path / "dataset" / "manifest.json").exists() == (exit_status == 0)
        document_counts += [position.document_count for position in positions]
    assert document_counts == sorted(set(document_counts)) and len(document_counts) > interrupt_count
    assert "documents        300 from 3 files" in output
    check_dataset(tmp_path)


@pytest.mark.parametrize("job_count", [1, 2])
def test_repaired_file_is_read_again_from_its_start(tmp_path, monkeypatch, job_count):
    write_part(tmp_path, 1, [*(text.upper() for text in PARTS[1]), 7])
    assert "1.jsonl, line 101" in get_error(*create_command(job_count))
    write_part(tmp_path, 1, PARTS[1])
    positions = record_positions(monkeypatch)
    run_command(*create_command())
    assert (positions[0].file_index, positions[0].segment_count) == (1, 1)
    check_dataset(tmp_path)


def test_other_settings_are_refused_and_keep_the_progress(tmp_path, monkeypatch):
    record_positions(monkeypatch, 5)
    capture_command(*create_command())
    expected = read_files(tmp_path / "dataset")
    assert "with --heldout-fraction=0.1, not 0.2" in get_error(*create_command(), "--heldout-fraction=0.2")
    assert read_files(tmp_path / "dataset") == expected


def test_text_of_a_damaged_archive_is_discarded_although_its_copy_has_the_same_size_and_time(tmp_path, monkeypatch):
    monkeypatch.setattr(documents, "SEGMENT_LENGTH", 100_000)
    path = (tmp_path / "corpus/1.jsonl").rename(tmp_path / "corpus/1.jsonl.gz")
    archive = gzip.compress(path.read_bytes().replace(b"\n", b" " * 30_000 + b"\n"), compresslevel=0)

    def write_archive(content):
        path.write_bytes(content)
        os.utime(path, ns=(0, 0))

    write_archive(archive.replace(b"document 1.0", b"dokument 1.0"))
    assert "1.jsonl.gz" in get_error(*create_command())
    write_archive(archive)
    run_command(*create_command())
    check_dataset(tmp_path)
