"""Publishes an export on the Hugging Face Hub."""

import glob
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path, PurePosixPath

import httpx2
from huggingface_hub import HfApi

from swarmpipe.model.export import MODEL_FILE_PATTERNS
from swarmpipe.runtime.errors import UserError


def create_repository(name: str, is_private: bool) -> str:
    """Return its full name. This precedes the export, so that a wrong name or token costs no time."""
    with _report_errors(f"cannot create or open repository={name!r}; `hf auth login` or HF_TOKEN supplies the token"):
        api = HfApi()
        name = api.create_repo(name, private=is_private, exist_ok=True).repo_id
        api.auth_check(name, write=True)  # Any token passes create_repo if the repository exists.
        if is_private and not api.model_info(name).private:
            raise UserError(f"repository={name!r} exists and is public; make it private, or omit --private")
        return name


def upload_files(name: str, directory: Path, file_names: Sequence[str], step: int) -> None:
    """This also deletes the files of an earlier model, which `transformers` could load instead."""
    with _report_errors(f"cannot upload to repository={name!r}; {directory} has the whole export for `hf upload`"):
        api = HfApi()
        paths = [PurePosixPath("/", path) for path in api.list_repo_files(name)]
        # In delete_patterns, * would also match a slash, and so the owner's files in subdirectories.
        model_paths = [path for path in paths if any(path.match(f"/{pattern}") for pattern in MODEL_FILE_PATTERNS)]
        api.upload_folder(
            repo_id=name,
            folder_path=directory,
            allow_patterns=list(file_names),
            delete_patterns=[glob.escape(str(path.relative_to("/"))) for path in model_paths],
            commit_message=f"Upload step {step}",
        )


@contextmanager
def _report_errors(summary: str) -> Iterator[None]:
    try:
        yield
    except (OSError, ValueError, RuntimeError, httpx2.HTTPError) as error:
        raise UserError(f"{summary}: {' '.join(str(error).split())}") from error
