"""Prepares the two corpora: standard-library bytes, and English text with a small BPE vocabulary.

apt-get download dict-gcide dict-wn linux-doc-6.1 python3.11-doc
for package in *.deb; do dpkg -x $package packages; done
python -m benchmarks.convergence.corpora packages DATA_DIRECTORY
"""

import argparse
import gzip
import re
from pathlib import Path

import numpy as np
from tokenizers import ByteLevelBPETokenizer

from swarmpipe.data.manifest import get_token_dtype
from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.data.writer import write_dataset

VOCABULARY_SIZE = 1024
DOCUMENT_LENGTH = 16_384  # characters
TEXT_PATTERNS = ("*.dict.dz", "*.rst.txt")


def read_documents(package_directory: Path) -> list[str]:
    documents = []
    for path in sorted(path for pattern in TEXT_PATTERNS for path in package_directory.rglob(pattern)):
        if "translations" in path.parts:
            continue
        content = gzip.decompress(path.read_bytes()) if path.suffix == ".dz" else path.read_bytes()
        text = re.sub(r"[ \t]+", " ", content.decode(errors="ignore"))
        documents += [text[start : start + DOCUMENT_LENGTH] for start in range(0, len(text), DOCUMENT_LENGTH)]
    return documents


def prepare_text_corpus(package_directory: Path, output_directory: Path) -> None:
    documents = read_documents(package_directory)
    tokenizer = ByteLevelBPETokenizer()
    tokenizer.train_from_iterator(documents[::8], vocab_size=VOCABULARY_SIZE, show_progress=False)
    encodings = (
        encoding
        for start in range(0, len(documents), 256)
        for encoding in tokenizer.encode_batch(documents[start : start + 256])
    )
    token_counts = write_dataset(
        output_directory,
        (np.array(encoding.ids, get_token_dtype(VOCABULARY_SIZE)).tobytes() for encoding in encodings),
        vocabulary_size=VOCABULARY_SIZE,
        tokenizer_json=tokenizer.to_str(),
        heldout_fraction=0.01,
    )
    print(token_counts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("package_directory", type=Path)
    parser.add_argument("data_directory", type=Path)
    arguments = parser.parse_args()
    prepare_stdlib_corpus(arguments.data_directory / "stdlib")
    prepare_text_corpus(arguments.package_directory, arguments.data_directory / "text")


if __name__ == "__main__":
    main()
