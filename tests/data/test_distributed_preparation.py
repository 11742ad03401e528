"""A corpus gives one dataset, wherever it is stored and however many machines prepare it."""

import shutil

import pytest

from tests.cli.commands import get_error, run_command
from tests.data.corpora import find_digest, prepare_digest, write_corpus
from tests.data.mock_hub import serve_hub


@pytest.fixture
def corpus(tmp_path):
    write_corpus(tmp_path / "corpus")
    return tmp_path / "corpus"


def prepare_part(corpus, index, count, *options):
    directory = corpus.parent / f"{corpus.name}-part-{index}-of-{count}{''.join(options)}"
    run_command(
        "data", "prepare", corpus, f"--part={index}/{count}", "--jobs=1", *options, "--output-directory", directory
    )
    return directory


def read_files(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize("count", [1, 3, 9])
def test_merged_parts_equal_the_dataset_of_one_machine(corpus, tmp_path, count):
    digest = prepare_digest(tmp_path / "whole", corpus)
    copies = [shutil.copytree(corpus, tmp_path / f"copy-{index}", copy_function=shutil.copy) for index in range(count)]
    parts = [prepare_part(copy, index + 1, count) for index, copy in enumerate(copies)]
    assert find_digest(run_command("data", "merge", *parts[::-1], "--output-directory", tmp_path / "merged")) == digest
    assert read_files(tmp_path / "merged") == read_files(tmp_path / "whole")
    assert sum(any(part.glob("*.tokens")) for part in parts) >= min(count, 3)


def test_merge_refuses_parts_that_are_missing_repeated_foreign_or_damaged(corpus, tmp_path):
    def get_merge_error(*parts):
        error = get_error("data", "merge", *parts, "--output-directory", tmp_path / "merged")
        assert not any(tmp_path.glob("merged/*"))
        return error

    first, second = (prepare_part(corpus, index, 2) for index in (1, 2))
    assert "have parts [1]" in get_merge_error(first) and "[1, 1, 2]" in get_merge_error(first, first, second)
    assert "--heldout-fraction" in get_merge_error(first, prepare_part(corpus, 2, 2, "--heldout-fraction=0.1"))
    assert "not the finished output" in get_merge_error(first, corpus)
    (other := shutil.copytree(corpus, tmp_path / "other")).joinpath("z.txt").write_text("one more document")
    assert "input files" in get_merge_error(first, prepare_part(other, 2, 2))
    (shard := next(second.glob("*.tokens"))).write_bytes(b"damaged")
    assert shard.name in get_merge_error(first, second)


def test_hub_repository_gives_the_dataset_of_its_local_copy(corpus, tmp_path):
    with serve_hub(tmp_path) as hub:
        hub.files = {str(name): content for name, content in read_files(corpus).items()}
        for index, name in enumerate(["", "/a", "/b.txt"]):
            result = hub.run_command(
                "data", "prepare", f"hf://datasets/org/name{name}", "--jobs=2", f"--output-directory=r{index}"
            )
            assert result.returncode == 0, result.stderr
            assert find_digest(result.stdout) == prepare_digest(tmp_path / f"local-{index}", f"{corpus}{name}")
        for url in ("hf://datasets/org/absent", "hf://datasets/org/name/absent"):
            result = hub.run_command("data", "prepare", url, "--output-directory=absent")
            assert result.returncode == 1 and url in result.stderr and "Traceback" not in result.stderr


@pytest.mark.parametrize("url", ["https://user:secret@example.invalid/a.txt", "s3://user:secret@bucket/a.txt"])
def test_other_url_is_refused_without_its_credentials(tmp_path, url):
    error = get_error("data", "prepare", url, "--output-directory", tmp_path / "dataset")
    assert "s3://BUCKET/PREFIX" in error and "secret" not in error
