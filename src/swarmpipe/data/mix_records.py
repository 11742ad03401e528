"""How the log describes the training data. This is a stored format: add fields only with defaults."""

import msgspec


class DatasetRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    location: str  # a directory or URL that every coordinator can read; "" for the run's first dataset
    digest: bytes
    weight: float
    sealed_location: bytes = b""  # the encrypted URL, if location omits credentials


class DataPhase(msgspec.Struct, frozen=True):
    """The shape and the mix of the batches from first_batch_id up to the next phase."""

    first_batch_id: int
    sequence_length: int
    microbatch_size: int
    datasets: list[DatasetRecord]  # those of the previous phase come first, in the same order
    omitted_indices: list[int] = []  # These datasets get no new batch ids, since too many of theirs could not be read.

    @property
    def weights(self) -> tuple[float, ...]:
        """The weight of each dataset among the phase's batch ids."""
        return tuple(0.0 if index in self.omitted_indices else item.weight for index, item in enumerate(self.datasets))
