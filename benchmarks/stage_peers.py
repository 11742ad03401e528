"""The neighbours and fellow replicas of one replica, as prepared tensors that cost almost no time to deliver."""

import itertools

import numpy as np

from swarmpipe.compression.activations import encode_tensor
from swarmpipe.compression.tiles import encode_tile
from swarmpipe.model.layout import get_published_bits
from swarmpipe.model.tile_threads import map_tiles
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.encoding import encode, pack_ids
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.work import Grant, Receipt, encode_tokens
from swarmpipe.worker.pipeline.hop_inputs import attach_gradient
from swarmpipe.worker.work_items import Hop

FIRST_PATH_ID = 100
EXPONENT_OFFSET = 2  # in a tensor's chunk


class Peers:
    def __init__(self, layout):
        self.layout, self.config = layout, layout.config
        config = self.config
        self.path_ids = [FIRST_PATH_ID + index for index in range(config.model.stage_count)]
        self.node_id = self.path_ids[layout.stage_index]
        self.signers = {node_id: Signer(node_id, hash_bytes(encode(node_id))) for node_id in (0, *self.path_ids)}
        self._generator = np.random.default_rng(0)
        self._batch_ids = itertools.count()
        noise = self._generator.standard_normal((config.microbatch_tokens, config.model.width), np.float32)
        self._tensors = {value: encode_tensor(config, noise, is_gradient=value) for value in (False, True)}

        def encode_published_tile(tile):
            values = np.resize(noise.ravel()[tile.index :][: tile.size], (tile.row_count, tile.column_count))
            return encode_tile(values, get_published_bits(config, tile))

        self._published_tiles = list(map_tiles(encode_published_tile, layout.tiles))

    def count_input_bytes(self):
        """Return the size of a hop's activation and gradient. They are noise, so larger than real ones."""
        return sum(len(chunk) for chunks in self._tensors.values() for chunk in chunks)

    def create_hop(self, step):
        """Return a hop as it is after its activation has arrived."""
        config, stage_index = self.config, self.layout.stage_index
        shape = config.pipeline.microbatch_size, config.model.sequence_length + 1
        tokens = encode_tokens(config, self._generator.integers(config.model.vocabulary_size, size=shape))
        hop = Hop(next(self._batch_ids), tokens, hash_bytes(tokens), step, pack_ids(self.path_ids[: stage_index + 1]))
        if not self.layout.is_first:
            hop.upstream, hop.input = self._sign_tensor(hop, stage_index - 1, self.path_ids[:stage_index], b"")
        return hop

    def return_gradient(self, hop):
        grant = Grant(hop.batch_id, hop.version, pack_ids(self.path_ids), hop.token_digest, [])
        hop.grant = self.signers[0].sign(grant)
        if not self.layout.is_last:
            gradient = self._sign_tensor(hop, self.layout.stage_index + 1, self.path_ids, hop.forward.output.root)
            attach_gradient(hop, hop.grant, *gradient)

    def create_published_update(self, step):
        return Blob([payload[:-1] + bytes([step % 256]) for payload in self._published_tiles])

    def _sign_tensor(self, hop, stage_index, path_ids, input_root):
        """The bits of the batch id halve some chunks, since equal blobs would share their memory."""
        is_backward = stage_index > self.layout.stage_index
        chunks = list(map(bytearray, self._tensors[is_backward]))
        for index, chunk in enumerate(chunks):
            chunk[EXPONENT_OFFSET] -= hop.batch_id >> index & 1
        blob = Blob(list(map(bytes, chunks)))
        identity = hop.batch_id, stage_index, is_backward, hop.version, pack_ids(path_ids), hop.token_digest
        receipt = Receipt(*identity, hop.version, b"", input_root, b"", blob.root)
        return self.signers[self.path_ids[stage_index]].sign(receipt), blob
