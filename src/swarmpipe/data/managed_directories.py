"""Refuses a directory whose tool has recorded that its files are not the corpus. A listing skips those records."""

import re
from pathlib import Path

from swarmpipe.data.remote_files import RemotePath
from swarmpipe.runtime.errors import UserError

DELTA_LOG_NAME = "_delta_log"
DELETION_PATTERN = re.compile(rb'"(remove|deletionVector)"\s*:\s*\{')


def check_hub_download(directory: Path) -> None:
    """directory may be the --local-dir of `hf download`, or a repository in its cache."""
    records = directory / ".cache/huggingface/download"
    for path in sorted(records.rglob("*.lock")):
        data_path = directory / path.relative_to(records).with_suffix("")
        if not (data_path.exists() or path.with_suffix(".metadata").exists()):
            raise UserError(f"{data_path} is an unfinished download; repeat `hf download`, or delete {path}")
    for path in sorted(directory.glob("blobs/*.incomplete")):
        if not path.with_name(path.name.partition(".")[0]).exists():
            raise UserError(f"{path} is an unfinished download; repeat `hf download`, or delete that file")


def check_delta_log(path: Path | RemotePath) -> None:
    """path is a file in the log of a Delta table. A checkpoint may stand for deletions whose entries are gone."""
    with path.open("rb") as stream:
        if ".checkpoint." in path.name or (path.suffix == ".json" and DELETION_PATTERN.search(stream.read())):
            raise UserError(
                f"{path} shows that the files of this Delta table can hold deleted and repeated rows; export the table "
                "as plain Parquet, or pass its current files as inputs"
            )
