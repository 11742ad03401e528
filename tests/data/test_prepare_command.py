import argparse
import bz2
import gzip
import json
import lzma
import pickle
import tracemalloc

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest
from tokenizers import Tokenizer, models, pre_tokenizers

from swarmpipe.cli import data as data_command
from swarmpipe.config.defaults import create_config
from swarmpipe.data import documents
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.decompression import READ_BYTES
from swarmpipe.data.input_files import list_input_files
from swarmpipe.data.tokenization import create_encoder
from swarmpipe.runtime.errors import UserError

DOCUMENTS = [f"café number {index} ends here" for index in range(100)]
TEXT = "".join(f"{document}\n" for document in DOCUMENTS)
JSON_LINES = "".join(json.dumps({"id": 1, "text": document}, ensure_ascii=False) + "\n" for document in DOCUMENTS)


def encode_parquet(**columns):
    stream = pyarrow.BufferOutputStream()
    pyarrow.parquet.write_table(pyarrow.table(columns), stream, row_group_size=30, compression="zstd")
    return stream.getvalue().to_pybytes()


def compress_zstd(content):
    return pyarrow.compress(content, "zstd", asbytes=True)


CONTENTS = {"txt": TEXT.encode(), "jsonl": JSON_LINES.encode(), "parquet": encode_parquet(text=DOCUMENTS)}
COMPRESSORS = {"gz": gzip.compress, "bz2": bz2.compress, "xz": lzma.compress, "zst": compress_zstd}


@pytest.fixture
def prepare_files(tmp_path_factory):
    """Return a function that runs the command on a directory of files and returns the output directory."""

    def run_command(files, *options):
        input_directory, output_directory = tmp_path_factory.mktemp("input"), tmp_path_factory.mktemp("output")
        for name, content in files.items():
            (input_directory / name).write_bytes(content)
        parser = argparse.ArgumentParser()
        data_command.add_commands(parser.add_subparsers())
        required = [str(input_directory), f"--output-directory={output_directory}", "--heldout-fraction=0.2"]
        arguments = parser.parse_args(["data", "prepare", *required, *options])
        arguments.run(arguments)
        return output_directory

    return run_command


def read_shards(directory):
    return b"".join(path.read_bytes() for path in sorted(directory.rglob("*.tokens")))


def save_tokenizer(directory, end_token):
    words = ["unknown", "café", "number", "ends", "here", *map(str, range(300)), end_token]
    tokenizer = Tokenizer(models.WordLevel({word: index for index, word in enumerate(words)}, "unknown"))
    tokenizer.pre_tokenizer = pre_tokenizers.Whitespace()
    tokenizer.enable_truncation(2)
    tokenizer.enable_padding(length=9)
    tokenizer.save(str(directory / "tokenizer.json"))
    return str(directory / "tokenizer.json")


def test_byte_tokens_are_the_documents(prepare_files, capsys):
    directory = prepare_files({"a.txt": CONTENTS["txt"], ".hidden": b"\xff"})
    assert sorted(read_shards(directory).decode().splitlines()) == sorted(DOCUMENTS)
    assert Dataset.open(str(directory)).digest.hex() in capsys.readouterr().out


@pytest.mark.parametrize("compression", [None, *COMPRESSORS])
@pytest.mark.parametrize("suffix", CONTENTS)
def test_formats_and_compressions_give_the_same_tokens(prepare_files, suffix, compression):
    name, content = f"a.{suffix}", CONTENTS[suffix]
    if compression:
        compress = COMPRESSORS[compression]
        name, content = f"{name}.{compression}".upper(), compress(content[:99]) + compress(content[99:])
    assert read_shards(prepare_files({name: content})) == read_shards(prepare_files({"a.txt": CONTENTS["txt"]}))


@pytest.mark.parametrize("suffix", ["txt", "jsonl"])
@pytest.mark.parametrize(
    ("convert", "options"),
    [
        (lambda text: text.encode("utf-8-sig"), []),
        (lambda text: text.replace("\n", "\n\ufeff").encode(), []),
        (lambda text: text.replace("\n", "\r\n").encode(), []),
        (lambda text: text.replace("\n", "\r").encode(), []),
        (lambda text: ("\n" + text.replace("\n", "\n\n \t\r\n")).encode(), []),
        (lambda text: text.rstrip().encode(), []),
        (lambda text: text.encode("utf-16"), ["--encoding=utf-16"]),
        (lambda text: text.encode("cp1252"), ["--encoding=cp1252"]),
    ],
)
def test_saved_variants_give_the_same_tokens(prepare_files, suffix, convert, options):
    directory = prepare_files({f"a.{suffix}": convert(CONTENTS[suffix].decode())}, *options)
    assert read_shards(directory) == read_shards(prepare_files({"a.txt": CONTENTS["txt"]}))


def test_whole_files_keep_interior_blank_lines(prepare_files):
    files = {f"{index:02}.py": f"\ufeff\r\n  a\r\n\r\n{index}\r\n\r\n".encode() for index in range(40)}
    records = "\n".join(json.dumps({"body": f"  a\n\n{index}"}) for index in range(40))
    expected = read_shards(prepare_files({"a.jsonl": records.encode()}, "--text-field=body"))
    assert read_shards(prepare_files(files, "--format=files")) == expected


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("a.txt", b"valid\r\n\r\ncaf\xe9\r\n", "a.txt, line 3: not valid utf-8"),
        ("a.txt", "text".encode("utf-16-le"), "a.txt, line 1: not valid utf-8"),
        ("a.txt", b"valid\n" + b"x" * 2000, "line 2: the document exceeds 1000"),
        ("a.txt", b"\n \n", "no documents"),
        ("a.txt", b"duplicate\n" * 100, "split is empty"),
        ("a.csv", b"text\n", "a.csv: .* specify --format"),
        ("a.jsonl", b'{"text": "a"}\n\n{"text": "b\n', "a.jsonl, line 3: invalid JSON"),
        ("a.jsonl", b'{"body": "a"}', r"line 1: no field 'text' among \['body'\]"),
        ("a.jsonl", b'{"text": null}', "no documents, and 1 null texts"),
        ("a.jsonl", b'{"text": 7}', "line 1: field 'text' is 7"),
        ("a.jsonl.gz", b"", "a.jsonl.gz has 0 bytes"),
        ("a.jsonl", b'{"text": "\\ud800"}', "line 1: .* unpaired surrogate"),
        ("a.json", b'[{"text": "a"}]', "line 1: found a JSON list"),
        ("a.parquet", encode_parquet(text=[None] * 300 + [7]), "a.parquet, row 301: field 'text' is 7"),
        ("a.parquet", encode_parquet(body=["a"]), r"no field 'text' among \['body'\]"),
        ("a.parquet", CONTENTS["parquet"][:-20], "a.parquet, row 1: cannot read"),
        *(
            (f"a.txt.{key}", value(CONTENTS["txt"])[:-9], r"line \d+: cannot read")
            for key, value in COMPRESSORS.items()
        ),
        *((f"a.txt.{key}", CONTENTS["txt"], "line 1: cannot read") for key in COMPRESSORS),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_invalid_input_names_its_location(prepare_files, monkeypatch, name, content, message):
    monkeypatch.setattr(documents, "MAX_DOCUMENT_LENGTH", 1000)
    with pytest.raises(UserError, match=message):
        prepare_files({name: content})


@pytest.mark.parametrize(
    ("option", "message"),
    [
        ("--heldout-fraction=0.5", "below 0.5"),
        ("--encoding=utf-9", "unknown encoding: utf-9"),
        ("--tokenizer=absent/tokenizer.json", "cannot load tokenizer absent"),
        ("--end-token=</s>", "requires --tokenizer"),
    ],
)
def test_invalid_option_is_refused(prepare_files, option, message):
    with pytest.raises(UserError, match=message):
        prepare_files({"a.txt": CONTENTS["txt"]}, option)


def test_tokenizer_terminates_documents_without_truncation_or_padding(prepare_files, tmp_path):
    directory = prepare_files({"a.txt": CONTENTS["txt"]}, "--tokenizer", save_tokenizer(tmp_path, "</s>"))
    rows = np.frombuffer(read_shards(directory), "<u2").reshape(-1, 6).tolist()
    assert sorted(rows) == [[1, 2, 5 + index, 3, 4, 305] for index in range(100)]
    dataset = Dataset.open(str(directory))
    assert dataset.vocabulary_size == Tokenizer.from_str(dataset.tokenizer_json).get_vocab_size() == 306
    config = create_config({"model": "tiny", "stage_count": 2, "sequence_length": 32})
    assert dataset.read_batch(config, 0).max() == 305


def test_tokenizer_without_a_known_end_token_needs_the_option(prepare_files, tmp_path):
    save_tokenizer(tmp_path, "[SEP]")
    with pytest.raises(UserError, match="specify --end-token"):
        prepare_files({"a.txt": CONTENTS["txt"]}, f"--tokenizer={tmp_path}")
    directory = prepare_files({"a.txt": CONTENTS["txt"]}, f"--tokenizer={tmp_path}", "--end-token=[SEP]")
    assert np.count_nonzero(np.frombuffer(read_shards(directory), "<u2") == 305) == 100


def test_model_directory_supplies_its_declared_end_token(prepare_files, tmp_path):
    save_tokenizer(tmp_path, "[SEP]")
    declaration = {"eos_token": {"__type": "AddedToken", "content": "[SEP]"}}
    (tmp_path / "tokenizer_config.json").write_text(json.dumps(declaration))
    directory = prepare_files({"a.txt": CONTENTS["txt"]}, f"--tokenizer={tmp_path}")
    assert Dataset.open(str(directory)).read_tokenizer().end_token_id == 305


@pytest.mark.parametrize("is_in_model", [False, True])
def test_text_of_a_special_token_stays_text(tmp_path, is_in_model):
    pieces = ["<unk>", *"<>/sab", *(["</s>"] if is_in_model else [])]
    tokenizer = Tokenizer(models.Unigram([(piece, -1.0) for piece in pieces], unk_id=0))
    tokenizer.add_special_tokens(["<unk>", "</s>"])
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    encoder = create_encoder(str(tmp_path))
    for candidate in (encoder, pickle.loads(pickle.dumps(encoder))):
        (tokens,) = candidate.encode_documents(["a</s>b?"])
        assert list(map(tokenizer.id_to_token, tokens)) == [*"a</s>b", "<unk>", "</s>"]


@pytest.mark.parametrize("suffix", COMPRESSORS)
@pytest.mark.parametrize(
    "damage",
    [lambda stream: b"?" + stream[1:], lambda stream: stream[:40], lambda stream: stream[:4] + bytes(len(stream) - 4)],
    ids=["header", "truncated", "zeroed"],
)
def test_damaged_second_stream_is_refused(prepare_files, suffix, damage):
    stream = COMPRESSORS[suffix](CONTENTS["txt"])
    with pytest.raises(UserError, match=f"a.txt.{suffix}, line"):
        prepare_files({f"a.txt.{suffix}": stream + damage(stream)})


def test_padded_xz_and_long_window_zstd_are_complete(prepare_files):
    content, expected = CONTENTS["txt"], read_shards(prepare_files({"a.txt": CONTENTS["txt"]}))
    padded = lzma.compress(content[:99]) + bytes(2 * READ_BYTES) + lzma.compress(content[99:]) + bytes(4)
    assert read_shards(prepare_files({"a.txt.xz": padded})) == expected
    # A frame with a window of 2 GiB and one raw block, as `zstd --long=31` writes to a pipe.
    frame = bytes.fromhex("28b52ffd00a8") + (len(content) << 3 | 1).to_bytes(3, "little") + content
    assert read_shards(prepare_files({"a.txt.zst": frame})) == expected


def test_parquet_page_checksum_is_verified(prepare_files):
    stream = pyarrow.BufferOutputStream()
    options = {"compression": "none", "write_statistics": False, "write_page_checksum": True}
    pyarrow.parquet.write_table(pyarrow.table({"text": DOCUMENTS}), stream, **options)
    with pytest.raises(UserError, match=r"a\.parquet, row 1: .*checksum"):
        prepare_files({"a.parquet": stream.getvalue().to_pybytes().replace(b"number 50", b"number 05")})


def test_metadata_files_and_null_texts_are_skipped_and_counted(prepare_files, capsys):
    files = {
        "_part.jsonl": b'{"text": null}\n{"text": " "}\n' + CONTENTS["jsonl"],
        "license.parquet": encode_parquet(text=[None, "last"]),
        "empty.txt": b"",
    }
    directory = prepare_files(files | dict.fromkeys([".crc", "README.md", "README.txt", "_SUCCESS"], b"metadata"))
    assert sorted(read_shards(directory).decode().splitlines()) == sorted([*DOCUMENTS, "last"])
    output = capsys.readouterr().out
    assert "documents        101 from 3 files\nskipped records  2 null, 1 blank\nskipped files    4: " in output
    assert "README.txt" in output and "empty files      1: " in output


@pytest.mark.parametrize("name", ["a.txt", "a.txt.zst", "a.parquet"])
def test_progress_counts_documents(prepare_files, monkeypatch, capsys, name):
    monkeypatch.setattr(data_command, "PROGRESS_INTERVAL_S", 0)
    monkeypatch.setattr(data_command, "PROGRESS_INTERVAL_FRACTION", 0)
    monkeypatch.setattr(documents, "SEGMENT_LENGTH", TEXT.index(DOCUMENTS[50]) - 1)
    monkeypatch.setattr(documents, "PARQUET_BATCH_ROWS", 50)
    content = (CONTENTS | {"zst": compress_zstd(CONTENTS["txt"])})[name.split(".")[-1]]
    prepare_files({name: content}, "--jobs=1")
    lines = capsys.readouterr().err.splitlines()
    assert [line.split(", ")[1] for line in lines] == ["50 documents", "100 documents"]
    assert lines[-1].startswith("100%") or name == "a.parquet"  # whose footer follows the last row


def test_reader_memory_is_independent_of_the_file_size(tmp_path):
    path = tmp_path / "a.txt.gz"
    path.write_bytes(gzip.compress((b"x" * 9999 + b"\n") * 3000, 1))
    (file,), options = list_input_files([path], None)[0], documents.InputOptions()
    tracemalloc.start()
    try:
        segments = documents.read_segments(file, options)
        assert sum(len(documents.parse_segment(segment, options)) for segment in segments) == 3000
        assert tracemalloc.get_traced_memory()[1] < 5e6
    finally:
        tracemalloc.stop()
