"""How a corpus's files are stored changes neither its documents nor their number."""

import gzip
import json
import lzma
import shutil
from pathlib import Path

import pytest

from tests.cli.commands import get_error, run_command
from tests.data.test_prepare_command import CONTENTS, DOCUMENTS, read_shards

COMMAND = ("data", "prepare", "--output-directory=dataset", "--heldout-fraction=0.2", "--jobs=1")
LFS_POINTER = b"version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize 12\n" % (b"0" * 64)
TEXT = CONTENTS["txt"]


@pytest.fixture(autouse=True)
def corpus(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return write_file("corpus/a.txt", TEXT).parent


def write_file(name, content):
    (path := Path(name)).parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content)
    return path


def prepare_documents(*arguments):
    output = run_command(*COMMAND, *arguments)
    return sorted(read_shards(Path("dataset")).decode().splitlines()), output


COPIERS = {
    "b.txt": lambda path: path.symlink_to("a.txt"),
    "hard.txt": lambda path: path.hardlink_to("corpus/a.txt"),
    "loop": lambda path: path.symlink_to("."),
    "copy.txt": lambda path: shutil.copy("corpus/a.txt", path),
    "windows.txt": lambda path: path.write_bytes(b"\xef\xbb\xbf" + TEXT.replace(b"\n", b"\r\n\r\n")),
    "a.txt.gz": lambda path: path.write_bytes(gzip.compress(TEXT)),
    "other.jsonl.xz": lambda path: path.write_bytes(lzma.compress(CONTENTS["jsonl"])),
    "converted.parquet": lambda path: path.write_bytes(CONTENTS["parquet"]),
}


@pytest.mark.parametrize("name", COPIERS)
def test_copy_is_skipped_and_listed(corpus, name):
    COPIERS[name](corpus / name)
    documents, output = prepare_documents(corpus)
    assert documents == sorted(DOCUMENTS) and f"1: corpus/{name}\n" in output


def test_files_with_a_common_header_and_repeated_documents_are_read_completely(corpus):
    for name in "ab":
        write_file(f"corpus/{name}.txt", TEXT + f"end of {name}\n".encode() * 2)
    assert prepare_documents(corpus)[0] == sorted([*DOCUMENTS, "end of a", "end of b"] * 2)


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("partial.txt", b"".join(TEXT.splitlines(keepends=True)[:50])),
        ("head.txt", b"".join(TEXT.splitlines(keepends=True)[:10])),
        ("truncated.txt", TEXT[:-5]),
        ("all.txt", TEXT + b"another part\n"),
        ("a.txt.gz", gzip.compress(TEXT.replace(b"number 70", b"edited"))),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_other_version_of_a_file_is_refused(corpus, name, content):
    write_file(corpus / name, content)
    error = get_error(*COMMAND, corpus)
    assert "repeats documents of" in error and name in error and "corpus/a.txt" in error


@pytest.mark.parametrize("has_links", [False, True])
@pytest.mark.parametrize("argument", ["hub", "hub/datasets--a--b/snapshots"])
def test_hub_cache_gives_one_revision(argument, has_links):
    cache = Path("hub/datasets--a--b")
    blob = write_file(cache / "blobs/0a1b", TEXT)
    write_file(cache / "refs/main", b"second")
    write_file(cache / "blobs/0a1b.2c3d.incomplete", b"unfinished")
    for revision in ("first", "second"):
        path = write_file(cache / "snapshots" / revision / "data/a.txt", TEXT)
        if has_links:
            path.unlink()
            path.symlink_to(blob.resolve())
    assert prepare_documents(argument, "--format=lines")[0] == sorted(DOCUMENTS)
    shutil.rmtree("dataset")
    write_file(cache / "snapshots/third/data/b.txt", b"".join(reversed(TEXT.splitlines(keepends=True))))
    assert "pass the directory of one revision" in get_error(*COMMAND, argument)


@pytest.mark.parametrize("options", [(), ("--format=files",)])
@pytest.mark.parametrize(
    ("name", "content", "cause"),
    [
        ("b.txt", LFS_POINTER, "Git LFS"),
        ("b.txt", b"\xef\xbb\xbf" + LFS_POINTER.replace(b"\n", b"\r\n"), "Git LFS"),
        ("b.jsonl.zst", LFS_POINTER, "Git LFS"),
        ("b.parquet", LFS_POINTER, "Git LFS"),
        ("b.txt", b"/annex/objects/SHA256E-s12--0a1b.txt\n", "git-annex"),
        ("b.txt", b"../.git/annex/objects/Zk/9q/MD5E-s12--0a.txt/MD5E-s12--0a.txt", "git-annex"),
        ("b.txt", b"# xet version 0\nfilesize = 12\n", "Git extension"),
        ("b.txt", b"a.txt", "symbolic link"),
        ("b.txt", b"absent.txt", "symbolic link"),
        ("b.txt", b"raw/absent.txt.gz", "symbolic link"),
        ("b.txt", b"../../other data/blobs/0a1b", "symbolic link"),
        ("b.txt", b"/mnt/corpus/0a1b", "symbolic link"),
        ("b.txt", b"XSym\n0005\n0a1b\na.txt\n", "symbolic link"),
        ("b.txt", b'<?xml version="1.0"?>\n<Error><Code>AccessDenied</Code></Error>', "error message"),
        ("b.txt", b"Entry not found", "error message"),
        ("b.txt", b'{"error":"Repository not found"}', "error message"),
        ("b.txt.crdownload", b"first part", "unfinished download"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_placeholder_of_absent_content_is_refused(corpus, name, content, cause, options):
    write_file(corpus / name, content)
    error = get_error(*COMMAND, corpus, *options)
    assert name in error and cause in error and not Path("dataset").exists()


def test_broken_link_and_web_page_are_refused(corpus):
    (path := corpus / "b.txt").symlink_to("../.git/annex/objects/absent")
    assert "git annex get" in get_error(*COMMAND, corpus)
    path.unlink()
    path.write_text(page := "<!DOCTYPE html>")
    assert "is a web page" in get_error(*COMMAND, corpus)
    assert page in prepare_documents(corpus, "--format=lines")[0]


def test_text_about_a_pointer_is_a_document(corpus):
    line = LFS_POINTER.decode().splitlines()[0]
    write_file(corpus / "b.jsonl", json.dumps({"text": line}).encode())
    assert prepare_documents(corpus)[0] == sorted([*DOCUMENTS, line])


@pytest.mark.parametrize("text", ["N/A", "example.org", "/", "...", "/* empty */", "See a.txt"])
def test_short_text_without_a_newline_is_a_document(corpus, text):
    write_file(corpus / "b.txt", text.encode())
    assert prepare_documents(corpus)[0] == sorted([*DOCUMENTS, text])


def test_files_beside_a_corpus_are_skipped(corpus):
    names = ["a.txt~", "a.txt.bak", "b.txt.dvc", "checksums.txt", "README_zh.md", "LICENSE-MIT.txt", "requirements.txt"]
    for name in [*names, "a.txt:Zone.Identifier", "public/manifest.json", f"public/{'0' * 64}.tokens"]:
        write_file(corpus / name, name.encode() + b"\n")
    documents, output = prepare_documents(corpus, "--format=lines")
    assert documents == sorted(DOCUMENTS) and "skipped files    9: " in output
