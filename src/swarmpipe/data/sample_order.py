"""A seeded permutation of a dataset's samples that needs no memory per sample."""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from itertools import accumulate

# Shards are shuffled, then samples are shuffled within each window of this many shards (up to 1.07G tokens).
# A reader of consecutive batches therefore needs one window of a large corpus at a time, not every shard.
WINDOW_SHARD_COUNT = 64
FEISTEL_ROUND_COUNT = 4
MASK_64 = (1 << 64) - 1


def mix_bits(value: int) -> int:
    """Apply the SplitMix64 finalizer."""
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & MASK_64
    value = (value ^ value >> 27) * 0x94D049BB133111EB & MASK_64
    return value ^ value >> 31


def permute_index(index: int, count: int, key: int) -> int:
    """Map index through the permutation of range(count) that key selects: a Feistel network with cycle walking."""
    half_bit_count = ((count - 1).bit_length() + 1) // 2
    half_mask = (1 << half_bit_count) - 1
    while True:
        left, right = index >> half_bit_count, index & half_mask
        for round_index in range(FEISTEL_ROUND_COUNT):
            left, right = right, left ^ mix_bits(key + (round_index << 48) + right) & half_mask
        index = left << half_bit_count | right
        if index < count:
            return index


class SampleOrder:
    """Maps an index in range(sample_count) to a shard and a token offset.

    A sample is sequence_length + 1 tokens of one shard. Adjacent samples share one token, so targets never overlap.
    """

    def __init__(self, token_counts: Sequence[int], sequence_length: int, seed: int) -> None:
        self._sequence_length = sequence_length
        self._key = mix_bits(seed + 1)
        shard_count = len(token_counts)
        self._shard_indices = [permute_index(index, shard_count, self._key) for index in range(shard_count)]
        sample_counts = ((token_counts[index] - 1) // sequence_length for index in self._shard_indices)
        self._shard_starts = list(accumulate(sample_counts, initial=0))
        self.sample_count = self._shard_starts[-1]
        self._window_starts = [*self._shard_starts[:-1:WINDOW_SHARD_COUNT], self.sample_count]

    def convert_index(self, sample_index: int, other: "SampleOrder") -> int:
        """Return the index in other from which no sample overlaps those before sample_index.

        Another sequence length shuffles a window differently, so the rest of a partly read window is skipped.
        """
        if other._sequence_length == self._sequence_length:
            return sample_index
        return other._window_starts[bisect_left(self._window_starts, sample_index)]

    def locate_sample(self, sample_index: int) -> tuple[int, int]:
        """Return (shard index, token offset)."""
        window_index = bisect_right(self._window_starts, sample_index) - 1
        start, stop = self._window_starts[window_index : window_index + 2]
        window_key = mix_bits(self._key + window_index + 1)
        permuted_index = start + permute_index(sample_index - start, stop - start, window_key)
        shard_rank = bisect_right(self._shard_starts, permuted_index) - 1
        token_offset = (permuted_index - self._shard_starts[shard_rank]) * self._sequence_length
        return self._shard_indices[shard_rank], token_offset
