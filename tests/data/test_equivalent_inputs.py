"""Inputs that must give the same documents as their plain form."""

import json

from swarmpipe.data.documents import InputOptions, parse_segment, read_segments
from swarmpipe.data.input_files import list_input_files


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
