"""Streams documents through an encoder into a dataset."""

from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from swarmpipe.data.documents import DocumentReader
from swarmpipe.data.manifest import Split
from swarmpipe.data.tokenization import DocumentEncoder
from swarmpipe.data.writer import write_dataset
from swarmpipe.runtime.errors import UserError

# The tokenizer spreads each batch over all cores, and needs about 100 bytes of memory for each character of it.
BATCH_CHARACTER_COUNT = 1 << 20
BATCH_DOCUMENT_COUNT = 1 << 14


def batch_documents(documents: Iterable[str]) -> Iterator[list[str]]:
    batch: list[str] = []
    character_count = 0
    for document in documents:
        batch.append(document)
        character_count += len(document)
        if character_count >= BATCH_CHARACTER_COUNT or len(batch) == BATCH_DOCUMENT_COUNT:
            yield batch
            batch, character_count = [], 0
    if batch:
        yield batch


def prepare_dataset(
    reader: DocumentReader,
    encoder: DocumentEncoder,
    output_directory: Path,
    heldout_fraction: float,
    report_progress: Callable[[int], None],
) -> dict[Split, int]:
    """Return each split's token count. report_progress receives the number of documents so far, after each batch."""
    if not 0 < heldout_fraction < 0.5:
        raise UserError(f"--heldout-fraction={heldout_fraction} must be above 0 and below 0.5")

    def encode_documents() -> Iterator[bytes]:
        document_count = 0
        for batch in batch_documents(reader):
            yield from encoder.encode_documents(batch)
            document_count += len(batch)
            report_progress(document_count)
        if document_count == 0:
            raise UserError("the inputs contain no documents")

    return write_dataset(
        output_directory,
        encode_documents(),
        vocabulary_size=encoder.vocabulary_size,
        tokenizer_json=encoder.tokenizer_json,
        heldout_fraction=heldout_fraction,
    )
