"""Prepares "stdlib" as bytes, and "text" (English), "c", "go" and "java" with small BPE vocabularies.

Never tune a setting on "go" or "java". They show whether a result holds on new data. Only "c" has the tokens for 16,000
steps without a repetition.

apt-get download dict-gcide dict-wn linux-doc-6.1 python3.11-doc golang-1.19-src linux-source-6.1 openjdk-17-source
for package in *.deb; do dpkg -x $package packages; done
tar xf packages/usr/src/linux-source-6.1.tar.xz -C packages --wildcards '*.c'
unzip -q packages/usr/lib/jvm/openjdk-17/lib/src.zip -d packages/java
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
FILE_PATTERNS = {"text": ("*.dict.dz", "*.rst.txt"), "go": ("*.go",), "c": ("*.c",), "java": ("*.java",)}


def read_documents(package_directory: Path, patterns: tuple[str, ...]) -> list[str]:
    documents = []
    for path in sorted(path for pattern in patterns for path in package_directory.rglob(pattern)):
        if "translations" in path.parts or not path.is_file():
            continue
        content = gzip.decompress(path.read_bytes()) if path.suffix == ".dz" else path.read_bytes()
        text = re.sub(r"[ \t]+", " ", content.decode(errors="ignore"))
        documents += [text[start : start + DOCUMENT_LENGTH] for start in range(0, len(text), DOCUMENT_LENGTH)]
    return documents


def prepare_bpe_corpus(documents: list[str], output_directory: Path) -> None:
    tokenizer = ByteLevelBPETokenizer()
    tokenizer.train_from_iterator(
        documents[:: max(8, len(documents) // 2000)], vocab_size=VOCABULARY_SIZE, show_progress=False
    )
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
    for name, patterns in FILE_PATTERNS.items():
        prepare_bpe_corpus(read_documents(arguments.package_directory, patterns), arguments.data_directory / name)


if __name__ == "__main__":
    main()
