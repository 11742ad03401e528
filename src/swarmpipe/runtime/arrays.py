"""Array and buffer type aliases."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float32]  # always C-contiguous
Tokens = NDArray[np.integer[Any]]
Payload = bytes | memoryview
Sums = NDArray[Any]  # float32, or bfloat16 as uint16
