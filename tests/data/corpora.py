"""A small corpus of every kind of file."""

import gzip
import json
import random
import re

import pyarrow
import pyarrow.parquet

from tests.cli.commands import run_command


def write_corpus(directory):
    """a/ precedes a-1.txt.gz in a directory, but follows it in a listing of keys."""
    generator = random.Random(0)

    def create_texts(count):
        return [generator.randbytes(generator.randint(5, 400)).hex() for _ in range(count)]

    (directory / "a").mkdir(parents=True)
    pyarrow.parquet.write_table(pyarrow.table({"text": create_texts(2000)}), directory / "a/0.parquet", 500)
    (directory / "a/x y.jsonl").write_text("".join(json.dumps({"text": text}) + "\n" for text in create_texts(300)))
    (directory / "a-1.txt.gz").write_bytes(gzip.compress("\n".join(create_texts(1000)).encode()))
    (directory / "b.txt").write_text(text := "\n".join(create_texts(600)))
    (directory / "copy.txt").write_text(text)
    (directory / "README.md").write_text("This file is no document.")
    (directory / ".gitattributes").write_text("*.parquet filter=lfs")


def prepare_digest(output_directory, *arguments):
    return find_digest(run_command("data", "prepare", *arguments, "--jobs=1", "--output-directory", output_directory))


def find_digest(output):
    return re.search(r"^digest +(\w{64})$", output, re.MULTILINE)[1]
