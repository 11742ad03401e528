"""What retention and repair need from a store: deletions, room for the log, and reports of damage."""

import shutil
from types import SimpleNamespace

import pytest

from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.store.base import DamagedObjectError
from swarmpipe.store.directory import ObjectDirectory
from swarmpipe.store.majority import MajorityStore
from swarmpipe.store.members import LocalMember
from tests.dashboard.synthetic_run import SyntheticRun
from tests.store.contract import run_async
from tests.store.mock_bucket import open_mock_store


@run_async
async def test_deletion_needs_no_bulk_request_and_is_safe_to_repeat():
    with open_mock_store() as (store, server):
        await store.put("a/b", b"data")
        for _ in range(2):
            await store.delete("a/b")
        assert not server.objects


@run_async
async def test_bucket_reports_the_damage_that_a_read_has_found():
    with open_mock_store() as (store, server):
        await store.put("a/b", b"data")
        server.objects = {path: data[1:] for path, data in server.objects.items()}
        with pytest.raises(DamagedObjectError):
            await store.get("a/b")
        assert store.list_damaged_keys() == ["a/b"]


@run_async
async def test_nearly_full_disk_takes_only_the_log_and_deletions(tmp_path, monkeypatch):
    store = MajorityStore([member := LocalMember(ObjectDirectory(tmp_path))])
    await store.put("steps/old", b"data")
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(total=10**12, free=10**8))
    with pytest.raises(UnavailableError, match="No space left"):
        await store.put("steps/new", b"data")
    await store.put("log/entry", b"data")
    assert "No space left" in member.write_error
    await store.delete("steps/old")
    assert await store.list_keys("") == ["log/entry"]
    await store.close()


def test_failing_release_is_an_alert(tmp_path):
    run = SyntheticRun(tmp_path, stage_count=2, replica_count=8)
    run.observed = {"release_fault": "AccessDenied"}
    assert [alert.detail for alert in run.get_status().alerts if alert.kind == "store"] == ["AccessDenied"]
