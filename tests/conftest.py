import gc


def pytest_collection_finish():
    """Exclude the imported modules and the collected tests from garbage collection.

    A full collection would otherwise block an arbitrary test for 0.5 s, which exceeds the timeouts that some tests set.
    """
    gc.collect()
    gc.freeze()
