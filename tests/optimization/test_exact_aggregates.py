"""The outer step has the same bits with every build of the kernels and with numpy's baseline instruction set."""

import os
import subprocess
import sys

import numpy as np

from swarmpipe.compression.tiles import encode_tile
from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout
from swarmpipe.native.kernels import SETTINGS, list_instruction_sets, restrict_kernels
from swarmpipe.optimization.contributions import encode_contribution
from swarmpipe.optimization.local import sum_updates
from swarmpipe.optimization.outer import aggregate_tile
from swarmpipe.protocol.blobs import hash_bytes


def hash_outer_steps():
    """Return a digest of three steps of every tile, and of their witnesses. Each last contribution is clipped."""
    generator, outputs = np.random.default_rng(0), []

    def add_values(values):
        outputs.append(values.tobytes())

    whitened = {"whiten_contributions": True, "contribution_bits": 1, "published_bits": 0.5}
    for settings in ({}, whitened):
        config = create_config({"model": "tiny", "stage_count": 2, "norm_gains": True, **settings})
        for tile in (tile for index in range(2) for tile in create_layout(config, index).tiles):
            state = None
            for _ in range(3):
                values = generator.integers(-99, 100, (3, tile.row_count, tile.column_count)).astype(np.float32)
                values /= np.array([70, 50, 0.3], np.float32)[:, None, None]
                updates = [encode_tile(item, config.optimizer.update_bits) for item in values]
                contributions = [(encode_contribution(config, tile, [update], [3]), [1, 3]) for update in updates]
                payload, state = aggregate_tile(config, tile, contributions, state, add_values)
                add_values(sum_updates(config, tile, updates, [1, 2, 3]))
                assert payload
                outputs += [payload, state]
    return hash_bytes(b"".join(outputs)).hex()


def test_outer_step_does_not_depend_on_the_kernel_build(monkeypatch):
    expected = hash_outer_steps()
    monkeypatch.setattr(SETTINGS, "excluded_instruction_sets", ())
    for name in list_instruction_sets():
        restrict_kernels(name)
        assert hash_outer_steps() == expected, name


def test_outer_step_does_not_depend_on_the_vector_extensions_of_numpy():
    extensions = np.show_config(mode="dicts")["SIMD Extensions"].get("found", [])
    environment = os.environ | {"NPY_DISABLE_CPU_FEATURES": " ".join(extensions)}
    output = subprocess.check_output([sys.executable, __file__], env=environment, text=True)
    assert output.strip() == hash_outer_steps()


if __name__ == "__main__":
    print(hash_outer_steps())
