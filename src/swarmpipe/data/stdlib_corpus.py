"""The default corpus: the bytes of the interpreter's standard-library source files."""

import os
import sysconfig
from pathlib import Path

from swarmpipe.data.manifest import BYTE_VOCABULARY_SIZE
from swarmpipe.data.tokenization import DocumentEncoder
from swarmpipe.data.writer import write_dataset

HELDOUT_FRACTION = 0.03  # about 50 files in each held-out split, or 20 without CPython's test package
EXCLUDED_DIRECTORIES = ("site-packages", "dist-packages", "__pycache__")


def list_stdlib_files() -> list[Path]:
    paths: list[Path] = []
    for directory, subdirectories, file_names in os.walk(sysconfig.get_paths()["stdlib"]):
        subdirectories[:] = [name for name in subdirectories if name not in EXCLUDED_DIRECTORIES]
        paths += [Path(directory, name) for name in file_names if name.endswith(".py")]
    return sorted(path for path in paths if path.is_file())


def prepare_stdlib_corpus(output_directory: Path, encoder: DocumentEncoder | None = None) -> None:
    """Write the corpus into an absent or empty directory. Its content depends only on the Python installation.

    Without an encoder, the tokens are the bytes of the files.
    """
    documents = [path.read_bytes() for path in list_stdlib_files()]
    if encoder is not None:
        documents = encoder.encode_documents([document.decode(errors="replace") for document in documents])
    write_dataset(
        output_directory,
        documents,
        vocabulary_size=encoder.vocabulary_size if encoder else BYTE_VOCABULARY_SIZE,
        tokenizer_json=encoder.tokenizer_json if encoder else None,
        heldout_fraction=HELDOUT_FRACTION,
    )
