"""Refuses a directory whose tool has recorded that its files are not the corpus. A listing skips those records."""

import re
from collections.abc import Sequence
from pathlib import Path

from swarmpipe.data.remote_files import RemotePath
from swarmpipe.runtime.errors import UserError

DELTA_LOG_NAME = "_delta_log"
DELETION_PATTERN = re.compile(rb'"(remove|deletionVector)"\s*:\s*\{')


def check_hub_download(directory: Path, input_directory: Path) -> None:
    """directory contains input_directory, and may be the --local-dir of `hf download` or a repository in its cache."""
    records = directory / ".cache/huggingface/download"
    for path in sorted((records / input_directory.relative_to(directory)).rglob("*.lock")):
        data_path = directory / path.relative_to(records).with_suffix("")
        if not (data_path.exists() or path.with_suffix(".metadata").exists()):
            raise UserError(f"{data_path} is an unfinished download; repeat `hf download`, or delete {path}")
    for path in sorted(directory.glob("blobs/*.incomplete")):
        if not path.with_name(path.name.partition(".")[0]).exists():
            raise UserError(f"{path} is an unfinished download; repeat `hf download`, or delete that file")


def check_delta_log(paths: Sequence[Path | RemotePath]) -> None:
    """paths are the files of one table's log. Its oldest entries expire, and a checkpoint may hide their deletions."""
    is_complete = any(re.fullmatch(r"0+\.json", path.name) for path in paths)
    for path in paths:
        with path.open("rb") as stream:
            has_deletion = path.suffix == ".json" and DELETION_PATTERN.search(stream.read())
        if has_deletion or (".checkpoint." in path.name and not is_complete):
            raise UserError(
                f"{path} shows that the files of this Delta table can hold deleted and repeated rows; export the table "
                "as plain Parquet, or pass its current files as inputs"
            )
