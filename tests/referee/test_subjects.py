"""Which failures of a check the referee attributes to the subject."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from swarmpipe.protocol.audit_messages import Verdict
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.peer_messages import Chunks
from swarmpipe.protocol.work import get_checked_steps, get_step_span
from swarmpipe.referee.subjects import SubjectClient
from swarmpipe.referee.verdicts import TaskReplayer
from swarmpipe.replication.download import select_chunks
from swarmpipe.verification import verifier
from swarmpipe.verification.materials import UnansweredError, UnsavedStepError
from tests.store.memory import MemoryStore
from tests.verification.audit_harness import SUBJECT_ID, Harness


def create_assignment():
    harness = Harness(node_count=3, audit_rate=1.0)
    harness.save_step(20)
    harness.submit()
    return harness.stage.config, harness.pop_task()[1]


def test_each_step_that_a_statement_may_name_is_pinned_or_refused():
    config, assignment = create_assignment()
    steps, oldest_version = get_checked_steps(config, 20), 20 - config.pipeline.max_staleness
    assert oldest_version - get_step_span(config) in steps and 20 - config.revertible_step_count in steps
    replayer = TaskReplayer(mock.AsyncMock(), mock.AsyncMock(), None, [], assignment.max_step, None)
    assert asyncio.run(replayer.open_step(steps[-1]))
    with pytest.raises(UnsavedStepError):
        asyncio.run(replayer.open_step(steps.stop))


def test_slow_replay_after_an_earlier_slow_download_is_not_attributed_to_the_subject(monkeypatch):
    monkeypatch.setattr(verifier, "_dispatch_task", lambda *_: asyncio.Event().wait())
    materials = mock.Mock(fetcher=mock.Mock(byte_count=1, measure_wait_s=lambda: 15.0))
    assert asyncio.run(verifier.verify_task(create_assignment()[1].task, b"", materials, 0.01)).outcome == "deferred"


def test_accusers_copy_that_one_referee_could_not_judge_is_served_to_another_from_the_store(tmp_path):
    harness, store, blob = Harness(audit_rate=1.0), MemoryStore(), Blob([b"first", b"second"])
    harness.submit()
    harness.report("failed")
    assignment = harness.pop_task()[1]

    async def call_accuser(contact, request, *_):
        return select_chunks(blob, request)

    async def fetch_evidence(assignment):
        subjects = SubjectClient(mock.Mock(call=call_accuser), store, tmp_path)
        fetcher = await subjects.take_fetcher(assignment, harness.stage.config)
        chunks = await fetcher.fetch_range(blob.root, 2)
        await subjects.observe_attempt(assignment, fetcher, asyncio.sleep(0, Verdict("deferred")))
        return list(map(bytes, chunks))

    with pytest.raises(UnansweredError):
        asyncio.run(fetch_evidence(replace(assignment, contact=None)))
    for contact in (assignment.contact, None):
        assert asyncio.run(fetch_evidence(replace(assignment, contact=contact))) == blob.chunks


def test_subject_cannot_keep_the_referee_on_a_download_that_began_before_the_accusers_copy_was_stored(tmp_path):
    harness, blob = Harness(audit_rate=1.0), Blob([b"first", b"second"])
    harness.submit()
    harness.report("failed")
    from_accuser = harness.pop_task()[1]
    from_subject = replace(from_accuser, contact=harness.members[SUBJECT_ID].contact)

    async def call_worker(contact, request, *_):
        is_withheld = contact == from_subject.contact and request.start
        return Chunks([]) if is_withheld else select_chunks(blob, request)

    async def fetch_evidence():
        subjects = SubjectClient(mock.Mock(call=call_worker), MemoryStore(), tmp_path)
        for assignment, indices in ((from_subject, range(1)), (from_accuser, range(2)), (from_subject, range(1, 2))):
            fetcher = await subjects.take_fetcher(assignment, harness.stage.config)
            chunks = await fetcher.fetch_range(blob.root, 2, indices)
            await subjects.observe_attempt(assignment, fetcher, asyncio.sleep(0, Verdict("unanswered")))
        return list(map(bytes, chunks))

    assert asyncio.run(fetch_evidence()) == [b"second"]
