"""In a bucket with versioning, a deletion only hides the object."""

import pytest

from tests.store.contract import run_async
from tests.store.mock_bucket import open_mock_store


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="obstore cannot delete a version")
@run_async
async def test_deletion_frees_the_space_of_a_versioned_object():
    with open_mock_store() as (store, server):
        await store.put("a/b", b"data")
        await store.delete("a/b")
        assert not server.objects and not server.noncurrent_objects
