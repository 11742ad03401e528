import tracemalloc

from swarmpipe.runtime.buffer_pool import MAX_FOOTPRINT, MIN_POOLED_BYTES, BufferPool


def test_buffer_is_reused_only_after_its_last_view_is_freed():
    pool = BufferPool()
    view = pool.allocate_floats(1024, 1024)[5:].T[:, :3]
    address = view.ctypes.data - 5 * 4096
    other = pool.allocate_floats(1024, 1024)
    assert other.ctypes.data != address
    del view
    assert pool.allocate_floats(1024, 1024).ctypes.data == address


def test_footprint_follows_the_peak_use_when_sizes_vary():
    pool = BufferPool()
    tracemalloc.start()
    for factor in (16, 1, 9, 2, 5, 3):
        pool.allocate_bytes(factor * MIN_POOLED_BYTES)
        assert tracemalloc.get_traced_memory()[0] < MAX_FOOTPRINT * 16 * MIN_POOLED_BYTES
    tracemalloc.stop()
