"""A shaped link that charges each tensor at the size that it has in the emulated model."""

import contextlib
import functools

import msgspec
import numpy as np

from swarmpipe.compression.activations import decode_tensor, get_nominal_size
from swarmpipe.compression.tiles import get_tile_size
from swarmpipe.config.run import RUN_KEYS, RunConfig
from swarmpipe.model.layout import StageLayout, create_layout, get_published_tile_size
from swarmpipe.optimization.contribution_format import BIT_RATIOS, get_size_ratio, get_tile_contribution_size
from swarmpipe.optimization.state import get_state_size
from swarmpipe.protocol.encoding import decode
from swarmpipe.protocol.peer_messages import Chunks, Contribute, Message, Publish
from swarmpipe.protocol.work import AggregateInput, get_token_dtype
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.testbed.scenario import Scenario
from swarmpipe.testbed.shaper import LinkSettings, ShapedLink
from swarmpipe.transport.frames import FRAME_HEADER

TENSOR_FIELDS = frozenset({"chunks"})
PARAMETER_FIELDS = frozenset({"payload", "state"})


class EmulatedLink(ShapedLink):
    """Receipts and control messages keep their own size. Downlinks are charged only for the real bytes."""

    def __init__(self, settings: LinkSettings, scenario: Scenario) -> None:
        assert scenario.emulation is not None
        self._time_scale = scale = scenario.time_scale
        upload_mbps, download_mbps = (rate and scale * rate for rate in (settings.upload_mbps, settings.download_mbps))
        super().__init__(
            LinkSettings(settings.name, upload_mbps, download_mbps, settings.rtt_ms / scale, settings.is_lab)
        )
        self._aggregator_count = scenario.emulation.aggregator_count
        self._config = config = scenario.create_run_config()
        shape = scenario.emulation.create_config(config.model.stage_count)
        self._emulated = shape.replace_values(**{key: config.get_values()[key] for key in _list_bit_settings()})
        self.tensor_weight = _get_hop_size(self._emulated) / _get_hop_size(config)
        self.set_stage(1)

    def set_stage(self, stage_index: int) -> None:
        """An end stage of a large preset trades a block for its vocabulary matrix, and one of a small preset cannot."""
        real, emulated = (create_layout(config, stage_index) for config in (self._config, self._emulated))
        self._parameter_weight = emulated.parameter_count / real.parameter_count
        self.round_bytes = sum(map(sum, _list_tile_sizes(emulated)[-2:])) / self.tensor_weight  # as Replica counts
        # Row scales are a larger share of a narrow tile, so each format has its own weight. A size identifies it.
        real_sizes = _list_tile_sizes(real)
        weights = [sum(large) / sum(small) for small, large in zip(real_sizes, _list_tile_sizes(emulated), strict=True)]
        weights[0] *= len(real.tiles) / len(emulated.tiles)  # A check reads one tile of an update, in any model.
        # With fewer tiles than the emulated stage has aggregators, each would upload the states and results of several.
        self._aggregator_share = min(1.0, len(real.tiles) / self._aggregator_count)
        weights[2] *= self._aggregator_share
        self.contribution_weight, real_sizes = weights.pop(), real_sizes[:-1]  # Its size can be that of an update.
        # A narrow tile's factor would hide the bits that a thin uplink omits.
        self._contribution_sizes = {
            get_tile_contribution_size(real.config, tile, bit_ratio): get_size_ratio(bit_ratio)
            * get_tile_contribution_size(real.config, tile)
            for bit_ratio in reversed(BIT_RATIOS)
            for tile in real.tiles
        }
        self._tile_weights = {size: weight for sizes, weight in zip(real_sizes, weights, strict=True) for size in sizes}
        self._tile_weights.setdefault(_get_token_bytes(self._config), 1.0)  # Every check of a hop fetches its tokens.

    def set_upload_mbps(self, value: float | None) -> None:
        super().set_upload_mbps(value and self._time_scale * value)

    def get_frame_weight(self, header: bytes, body: bytes) -> float:
        """A reply has no name, and only those of type Chunks carry tensors."""
        name = header[FRAME_HEADER.size :]
        message_type = _list_message_types().get(name) if name else Chunks
        if message_type is None or self.upload_rate is None:
            return 1.0
        try:
            return 1 + self.count_extra_bytes(decode(body, message_type)) / len(body)
        except ProtocolError:
            return 1.0

    def count_extra_bytes(self, message: msgspec.Struct) -> float:
        if isinstance(message, Chunks):
            with contextlib.suppress(ProtocolError):
                decode_tensor(self._config, message.chunks)
                return (self.tensor_weight - 1) * sum(map(len, message.chunks))
            return sum(map(self._count_extra_chunk_bytes, message.chunks))
        if isinstance(message, Contribute | AggregateInput):
            size = len(message.payload)
            return self.contribution_weight * self._contribution_sizes.get(size, size) - size
        if isinstance(message, Publish):
            return self._aggregator_share * self._count_extra_tile_bytes(message.payload)
        byte_count = 0.0
        for name in message.__struct_fields__:
            value = getattr(message, name)
            if name in TENSOR_FIELDS:
                byte_count += (self.tensor_weight - 1) * sum(map(len, value))
            elif name in PARAMETER_FIELDS:
                byte_count += self._count_extra_tile_bytes(value)
            elif isinstance(value, Message):
                byte_count += self.count_extra_bytes(value)
        return byte_count

    def _count_extra_chunk_bytes(self, chunk: bytes) -> float:
        """A blob does not name its format, so the decoder that accepts a chunk identifies it."""
        with contextlib.suppress(ProtocolError):
            return self.count_extra_bytes(decode(chunk, AggregateInput))
        with contextlib.suppress(ProtocolError):
            decode(chunk, list)  # any other record
            return 0.0
        return self._count_extra_tile_bytes(chunk)

    def _count_extra_tile_bytes(self, payload: bytes) -> float:
        return (self._tile_weights.get(len(payload), self._parameter_weight) - 1) * len(payload)


@functools.cache
def _list_message_types() -> dict[bytes, type[Message]]:
    """Return by name the messages that can carry a tensor or a tile."""

    def has_payload(message_type: type[msgspec.Struct]) -> bool:
        return any(
            field.name in TENSOR_FIELDS | PARAMETER_FIELDS or (field.type in types and has_payload(field.type))
            for field in msgspec.structs.fields(message_type)
        )

    types = Message.__subclasses__()
    return {message_type.__name__.encode(): message_type for message_type in types if has_payload(message_type)}


def _list_bit_settings() -> list[str]:
    return [name for name in RUN_KEYS if name.endswith(("_bits", "_contributions"))]


def _get_token_bytes(config: RunConfig) -> int:
    token_count = config.pipeline.microbatch_size * (config.model.sequence_length + 1)
    return token_count * np.dtype(get_token_dtype(config)).itemsize


def _get_hop_size(config: RunConfig) -> int:
    return get_nominal_size(config, is_gradient=False) + get_nominal_size(config, is_gradient=True)


def _list_tile_sizes(layout: StageLayout) -> list[list[int]]:
    """Return the size of each tile as an update, an offset, a state, a published update and a contribution."""
    config = layout.config
    sizes = [
        [get_tile_size(tile.row_count, tile.column_count, bits) for tile in layout.tiles]
        for bits in (config.optimizer.update_bits, config.optimizer.offset_bits)
    ]
    sizes.append(list(map(get_state_size, layout.tiles)))
    sizes.append([get_published_tile_size(config, tile) for tile in layout.tiles])
    return [*sizes, [get_tile_contribution_size(config, tile) for tile in layout.tiles]]
