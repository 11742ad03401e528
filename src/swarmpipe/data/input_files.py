"""Lists the files of a corpus."""

import re
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from swarmpipe.data.decompression import DECOMPRESSORS, remove_compression_suffix
from swarmpipe.data.managed_directories import DELTA_LOG_NAME, check_delta_log, check_hub_download
from swarmpipe.data.manifest import HELDOUT_DIRECTORY, MANIFEST_NAME, PART_NAME
from swarmpipe.data.remote_files import RemotePath, list_remote_files
from swarmpipe.runtime.errors import UserError

FORMATS_BY_SUFFIX = {".txt": "lines", ".jsonl": "jsonl", ".ndjson": "jsonl", ".json": "jsonl", ".parquet": "parquet"}
# Written by Spark, Hadoop, `datasets`, DVC, checksum tools, editors, file managers and file systems.
METADATA_PATTERN = re.compile(
    r"\..*|_SUCCESS|_temporary|_(common_)?metadata|_(started|committed)_\d+|_delta_log|dataset_(infos?|dict)\.json"
    r"|(md5|sha\d*|check)[_-]?sums?(\.txt)?|.*\.(md5|sha\d+|crc|dvc|bak|orig)|.*~|~\$.*|#.*#|.*:Zone\.Identifier"
    r"|__MACOSX|__pycache__|Thumbs\.db|desktop\.ini|\$RECYCLE\.BIN|System Volume Information|@eaDir|lost\+found"
    r"|CACHEDIR\.TAG",
    re.IGNORECASE,
)
DESCRIPTION_PATTERN = re.compile(
    r"(?i:(README|LICEN[CS]E|NOTICE|COPYING|CITATION|CHANGELOG)(\.(md|txt|rst|cff))?|(requirements|robots)\.txt)"
    r"|(README|LICEN[CS]E)[-_.][A-Za-z][\w.-]*(?<!\.json)(?<!\.jsonl)(?<!\.ndjson)(?<!\.parquet)"
)
UNFINISHED_SUFFIXES = (".incomplete", ".crdownload", ".aria2", ".partial", ".part", ".filepart", ".!qb")
DATASET_MARKERS = (f"{HELDOUT_DIRECTORY}/{MANIFEST_NAME}", PART_NAME)
HEAD_BYTES = 1024
# The start of a file that stands for content which is elsewhere, by what it is and its remedy.
PLACEHOLDER_PATTERNS = {
    "a Git LFS pointer; run `git lfs pull`": rb"version https?://(git-lfs\.github|hawser\.github|git-media)\S+\s+\S",
    "a git-annex pointer; run `git annex get`": rb"(\S*\.git)?/annex/objects/\S+\s*\Z",
    "a pointer of a Git extension; fetch its content": rb"# xet version \d|#\$# git-(fat|bigfile) ",
    "a symbolic link that was stored as a file; copy its target": rb"!<symlink>|IntxLNK\x01|XSym\n\d{4}\n",
    "the error message of a server; download it again": (
        rb"(<\?xml[^>]*>\s*)?<Error>\s*<Code>|(\{\"error\":\s*\")?(40\d: Not Found|(Entry|Repository) not found"
        rb"|Invalid username or password\.|Access to (dataset|model) \S+ is restricted.*)(\"\})?\s*\Z"
    ),
}
WEB_PAGE_PATTERN = re.compile(rb"\s*<(!doctype html|html[\s>])", re.IGNORECASE)

REMOTE_THREAD_COUNT = 16

T = TypeVar("T")
InputPath = Path | RemotePath


@dataclass(frozen=True)
class InputFile:
    path: InputPath
    format: str  # lines, files, jsonl or parquet
    byte_count: int
    version: int | str  # It changes with the content: a local file's modification time, or RemotePath.version.
    revision: Path | None = None  # its directory under snapshots/ of a Hub cache, if the arguments name none


def map_files(function: Callable[[InputFile], T], files: Sequence[InputFile]) -> list[T]:
    """Read the start of each file. That of a remote one costs a round trip, so several are in flight."""
    if all(isinstance(file.path, Path) for file in files):
        return list(map(function, files))
    with ThreadPoolExecutor(REMOTE_THREAD_COUNT) as pool:
        return list(pool.map(function, files))


def list_input_files(
    paths: Sequence[Path | str], file_format: str | None, output_directory: Path | None = None
) -> tuple[list[InputFile], list[InputPath]]:
    """Return the files to read and the skipped paths. Directories are expanded recursively, in name order.

    A string is a URL. file_format=None selects by file name suffix. With "files", a README is a document too.
    output_directory and every other prepared dataset under a directory are skipped: their shards, the held-out ones
    included, are not documents. Of several paths to one file or directory, the first is used.
    """
    files: list[InputFile] = []
    skipped_paths: list[InputPath] = []
    first_paths: dict[Path, Path] = {}  # by resolved path
    remote_paths: set[RemotePath] = set()

    def add_path(path: Path, revision: Path | None) -> None:
        if not (path.is_dir() or path.is_file()):
            link = (
                f"is a link to the absent {path.readlink()}; fetch that (`git annex get`)" if path.is_symlink() else ""
            )
            raise UserError(f"input {path} {link or 'does not exist or is not a regular file'}")
        if (first_path := first_paths.get(resolved := path.resolve())) is not None:
            skipped_paths.extend([path] if path.absolute() != first_path.absolute() else [])
            return
        first_paths[resolved] = path
        if path.is_file():
            _check_content(path, file_format)
            status = path.stat()
            selected_format = file_format or _select_format(path)
            files.append(InputFile(path, selected_format, status.st_size, status.st_mtime_ns, revision))
            return
        is_hub_cache, is_snapshots = (
            _is_hub_cache(path),
            resolved.name == "snapshots" and _is_hub_cache(resolved.parent),
        )
        check_hub_download(path, path)
        check_delta_log(sorted(filter(Path.is_file, path.glob(f"{DELTA_LOG_NAME}/*"))))
        for entry in sorted(path.iterdir()):
            if _is_metadata(entry, file_format, output_directory) or (is_hub_cache and entry.name != "snapshots"):
                skipped_paths.append(entry)
            elif entry.suffix.lower() in (UNFINISHED_SUFFIXES if entry.is_file() else (".download",)):  # of Safari
                raise UserError(f"{entry} is an unfinished download; complete it, delete it or pass it as an input")
            else:
                add_path(entry, entry if is_snapshots else revision)

    def add_url(url: str) -> None:
        items, first_index = list_remote_files(url), len(files)
        datasets = {parts[:-2] for _, parts in items if "/".join(parts[-2:]) in DATASET_MARKERS}
        datasets |= {parts[:-1] for path, parts in items if parts and path.suffix == ".tokens"}
        for log_parts in sorted({parts[:-1] for _, parts in items if parts[-2:-1] == (DELTA_LOG_NAME,)}):
            check_delta_log([path for path, parts in items if parts[:-1] == log_parts])
        for path, parts in items:
            is_in_dataset = any(parts[:count] in datasets for count in range(len(parts)))
            is_description = bool(parts) and _is_description(path, file_format)
            is_metadata = any(map(METADATA_PATTERN.fullmatch, parts)) or (bool(parts) and _may_be_marker(path))
            if is_in_dataset or is_description or is_metadata:
                skipped_paths.append(path)
            elif path.suffix.lower() in UNFINISHED_SUFFIXES and parts:
                raise UserError(f"{path} is an unfinished upload; complete it, delete it or pass it as an input")
            elif path not in remote_paths:
                remote_paths.add(path)
                files.append(InputFile(path, file_format or _select_format(path), path.byte_count, path.version))
        map_files(lambda file: _check_content(file.path, file_format), files[first_index:])

    try:
        for path in paths:
            if isinstance(path, str):
                add_url(path)
                continue
            if output_directory is not None and path.resolve().is_relative_to(output_directory.resolve()):
                raise UserError(f"input {path} is in --output-directory={output_directory}; choose another directory")
            for directory in path.resolve().parents if path.is_dir() else ():
                check_hub_download(directory, path.resolve())
            add_path(path, None)
    except (OSError, RuntimeError) as error:  # Before Python 3.13, a loop of links raises RuntimeError.
        raise UserError(f"cannot read the inputs: {error}") from error
    return files, skipped_paths


def _is_metadata(entry: Path, file_format: str | None, output_directory: Path | None) -> bool:
    if METADATA_PATTERN.fullmatch(entry.name):
        return True
    if not entry.is_dir():
        return _is_description(entry, file_format)
    is_output = output_directory is not None and entry.resolve() == output_directory.resolve()
    is_public_copy = (entry / MANIFEST_NAME).exists() and any(entry.glob("?" * 64 + ".tokens"))
    is_part = (entry / PART_NAME).exists()
    return is_output or is_public_copy or is_part or any((entry / HELDOUT_DIRECTORY).glob("*.tokens"))


def _is_description(path: InputPath, file_format: str | None) -> bool:
    return file_format != "files" and bool(DESCRIPTION_PATTERN.fullmatch(remove_compression_suffix(path).name))


def _may_be_marker(path: RemotePath) -> bool:
    """A bucket's listing shows the marker of an empty directory as an empty file. Neither has a document."""
    suffixes = *FORMATS_BY_SUFFIX, *DECOMPRESSORS, *UNFINISHED_SUFFIXES
    return path.root.startswith("s3://") and not path.byte_count and path.suffix.lower() not in suffixes


def _is_hub_cache(directory: Path) -> bool:
    has_store = (directory / "blobs").is_dir() or directory.name.startswith(("datasets--", "models--"))
    return has_store and (directory / "snapshots").is_dir()


def _check_content(path: InputPath, file_format: str | None) -> None:
    """Refuse a file that stands for a part of the corpus. Skipping it would give an incomplete dataset."""
    with path.open("rb") as stream:
        head = stream.read(HEAD_BYTES).removeprefix(b"\xef\xbb\xbf")
    if not head and path.suffix.lower() in DECOMPRESSORS:
        raise UserError(f"{path} has 0 bytes, which is not a valid archive; replace or delete it")
    for description, pattern in PLACEHOLDER_PATTERNS.items():
        if re.match(pattern, head):
            raise UserError(f"{path} is not a part of the corpus, but {description}, or delete it")
    if file_format is None and WEB_PAGE_PATTERN.match(head):
        raise UserError(f"{path} is a web page, as after a failed download; replace it, or specify --format to read it")
    if _is_link_target(path, target := head.decode(errors="replace")):
        raise UserError(
            f"{path} only names {target}, as a symbolic link that Git stored as a file; replace or delete it"
        )


def _is_link_target(path: InputPath, content: str) -> bool:
    """Where Git cannot create a symbolic link, it writes the target's path without a newline. It may be absent."""
    if re.fullmatch(r"\.\.?/[\w .,()+@=/-]{1,500}(?<![ .,])", content):
        return True
    if not re.fullmatch(r"[\w./+@=-]{1,200}", content):
        return False
    is_corpus_path = remove_compression_suffix(Path(content)).suffix.lower() in FORMATS_BY_SUFFIX
    has_link_suffix = bool(path.suffix) and content.endswith(path.suffix)
    is_absolute = content.startswith("/") and content.count("/") > 1
    is_sibling = isinstance(path, Path) and (path.parent / content).is_file()
    return is_corpus_path or has_link_suffix or is_absolute or is_sibling


def _select_format(path: InputPath) -> str:
    if (file_format := FORMATS_BY_SUFFIX.get(remove_compression_suffix(path).suffix.lower())) is None:
        raise UserError(f"{path}: the suffix is not one of {', '.join(FORMATS_BY_SUFFIX)}; specify --format")
    return file_format
