"""`data prepare` reads no unfinished download of the Hub, and no deleted rows of a Delta table."""

from pathlib import Path

import pytest

from swarmpipe.data.input_files import list_input_files
from swarmpipe.runtime.errors import UserError

RECORDS = ".cache/huggingface/download/data"
CACHE = {"blobs/0a": "text", "snapshots/main/data/a.txt": "text"}
ADDITION = '{"add": {"path": "a.txt", "deletionVector": null}}\n'


@pytest.mark.parametrize(
    ("files", "argument", "cause"),
    [
        ({f"{RECORDS}/b.txt.lock": ""}, ".", "b.txt is an unfinished download"),
        ({f"{RECORDS}/b.txt.lock": ""}, "data", "b.txt is an unfinished download"),
        ({f"{RECORDS}/a.txt.lock": "", f"{RECORDS}/b.txt.lock": "", f"{RECORDS}/b.txt.metadata": ""}, ".", ""),
        (CACHE | {"blobs/1b.2c3d.incomplete": ""}, ".", "incomplete is an unfinished download"),
        (CACHE | {"blobs/1b.2c3d.incomplete": ""}, "snapshots/main", "incomplete is an unfinished download"),
        (CACHE | {"blobs/0a.2c3d.incomplete": "", "CACHEDIR.TAG": ""}, ".", ""),
        ({"data/b.txt.download/b.txt": "text"}, ".", "unfinished download"),
        ({"data/_delta_log/0.json": ADDITION}, ".", ""),
        ({"data/_delta_log/1.json": ADDITION + '{"remove": {"path": "a.txt"}}'}, ".", "Delta table"),
        ({"data/_delta_log/1.json": ADDITION.replace("null", "{}")}, "data", "Delta table"),
        ({"data/_delta_log/10.checkpoint.parquet": ""}, ".", "Delta table"),
        ({"data/_delta_log/1.checkpoint.parquet": "", "data/_delta_log/1.json": ADDITION}, ".", "Delta table"),
        ({f"data/_delta_log/{name}": ADDITION for name in ("0.json", "1.json", "1.checkpoint.parquet")}, ".", ""),
        ({".cache/huggingface/download/other/b.txt.lock": ""}, "data", ""),
    ],
)
def test_directory_is_refused_if_its_records_contradict_its_files(tmp_path, files, argument, cause):
    for name, content in {"data/a.txt": "text", **files}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(content)
    if cause:
        with pytest.raises(UserError, match=cause):
            list_input_files([tmp_path / argument], None)
    else:
        assert [Path(file.path).name for file in list_input_files([tmp_path / argument], None)[0]] == ["a.txt"]
