"""How the log describes the training data. This is a stored format: add fields only with defaults."""

import msgspec


class DatasetRecord(msgspec.Struct, frozen=True):
    location: str  # a directory or URL that every coordinator can read; "" for the run's first dataset
    digest: bytes
    weight: float


class DataPhase(msgspec.Struct, frozen=True):
    """The shape and the mix of the batches from first_batch_id up to the next phase."""

    first_batch_id: int
    sequence_length: int
    microbatch_size: int
    datasets: list[DatasetRecord]  # those of the previous phase come first, in the same order
