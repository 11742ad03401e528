"""Run every check that needs a real GPU, in about three minutes with 16 cores and 24 GB of memory.

    python -m benchmarks.gpu

The kernels' tests need pytest, and the timing needs a torch with CUDA.
"""

import subprocess
import sys
import tempfile

from swarmpipe.model.gpu.card import open_card
from swarmpipe.runtime.errors import UserError


def main():
    try:
        open_card("cuda")
    except UserError as error:
        return str(error)
    with tempfile.TemporaryDirectory() as directory:
        commands = [
            ["pytest", "-q", "tests/gpu", "-m", "not swarm"],
            ["benchmarks.gpu.hashes"],
            ["benchmarks.gpu.swarm", f"{directory}/run"],
            ["benchmarks.gpu.speed"],
        ]
        failures = [" ".join(item) for item in commands if subprocess.call([sys.executable, "-m", *item])]
    return f"failed: {failures}" if failures else 0


if __name__ == "__main__":
    sys.exit(main())
