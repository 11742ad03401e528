"""Control of the cyclic garbage collector."""

import contextlib
import gc
from collections.abc import Iterator


@contextlib.contextmanager
def suspend_garbage_collection() -> Iterator[None]:
    """For code that allocates many live objects and few cycles, such as imports: collections would only rescan them."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()
