"""Lets one machine run many replicas: a repeated computation sleeps for the CPU time that it first took.

All replicas then have the same updates, with one payload for each shape. Every byte is still sent, hashed and signed.
"""

import functools
import time
from collections.abc import Callable, Hashable
from typing import Any

from swarmpipe.optimization import outer
from swarmpipe.optimization.sketches import Projection
from swarmpipe.verification import sum_proofs
from swarmpipe.worker.averaging import averager

KEY_BYTES = 1024  # of a payload, which identify it
MAX_ENTRY_COUNT = 16


def memoize_function(owner: object, name: str, get_key: Callable[..., Hashable], time_scale: float) -> None:
    function, results = getattr(owner, name), dict[Hashable, tuple[Any, float, Any]]()

    def call_function(*arguments: Any) -> Any:
        if entry := results.get(key := get_key(*arguments)):
            if time_scale:
                time.sleep(time_scale * entry[1])
            return entry[0]
        start_s, result = time.thread_time(), function(*arguments)
        results[key] = result, time.thread_time() - start_s, arguments  # They keep each id in a key unique.
        for old_key in list(results)[:-MAX_ENTRY_COUNT]:
            results.pop(old_key, None)
        return result

    setattr(owner, name, call_function)


def memoize_computations(time_scale: float) -> None:
    memoize = functools.partial(memoize_function, time_scale=time_scale)

    def get_payload_key(config: object, tile: object, payload: bytes) -> Hashable:
        return len(payload), bytes(payload[:KEY_BYTES])

    memoize(averager, "encode_contribution", lambda _, tile, payloads, *others: (id(payloads[0]), *others[1:]))
    memoize(outer, "decode_contribution", get_payload_key)
    memoize(sum_proofs, "decode_contribution", get_payload_key)
    memoize(Projection, "compute_sketch", lambda projection, values: (id(projection), id(values)))
