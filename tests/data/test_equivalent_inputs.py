"""Inputs that must give the same documents as their plain form."""

import json

import pytest

from swarmpipe.data import documents
from swarmpipe.data.documents import InputOptions, parse_segment, read_segments
from swarmpipe.data.input_files import list_input_files
from swarmpipe.runtime.errors import UserError


def read_documents(*paths):
    files, options = list_input_files(paths, None)[0], InputOptions()
    return [text for file in files for item in read_segments(file, options) for text in parse_segment(item, options)]


def test_file_that_several_arguments_cover_is_read_once(tmp_path):
    (tmp_path / "a.txt").write_text("first\n")
    (tmp_path / "b.txt").write_text("second\n")
    assert read_documents(tmp_path / "a.txt", tmp_path, tmp_path) == ["first", "second"]


def test_byte_order_mark_at_the_start_of_a_text_field_is_ignored(tmp_path):
    (tmp_path / "a.jsonl").write_text(json.dumps({"text": "\ufefffirst"}))
    assert read_documents(tmp_path) == ["first"]


@pytest.mark.parametrize("character", ["a", "\u4e2d", "\U0001f600"])
def test_json_escapes_do_not_count_towards_the_document_length(tmp_path, monkeypatch, character):
    monkeypatch.setattr(documents, "MAX_DOCUMENT_LENGTH", 1000)
    monkeypatch.setattr(documents, "SEGMENT_LENGTH", 10)
    (path := tmp_path / "a.jsonl").write_text(json.dumps({"text": character * 1000}))
    assert read_documents(path) == [character * 1000]
    for length, message in [(1001, "document exceeds 1000"), (20_000, "JSON record exceeds 16000")]:
        path.write_text(json.dumps({"text": character * length}))
        with pytest.raises(UserError, match=f"line 1: the {message} characters"):
            read_documents(path)


def test_line_endings_of_a_file_and_of_a_text_field_are_ignored(tmp_path):
    (tmp_path / "a.jsonl").write_text(json.dumps({"text": "first\r\nsecond\rthird"}) + "\r\n")
    assert read_documents(tmp_path) == ["first\nsecond\nthird"]
