"""Which failures of a check the referee attributes to the subject."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from swarmpipe.protocol.audit_messages import Verdict
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.protocol.session_messages import Sources
from swarmpipe.protocol.work import get_checked_steps, get_step_span
from swarmpipe.referee import subjects as subjects_module
from swarmpipe.referee.subjects import SubjectClient
from swarmpipe.referee.verdicts import TaskReplayer
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.verification import verifier
from swarmpipe.verification.materials import UnsavedStepError
from tests.verification.audit_harness import SUBJECT_ID, Harness

RELAY_ID, OTHER_ID = 30, 101


def create_assignment():
    harness = Harness(node_count=3, audit_rate=1.0)
    harness.save_step(20)
    harness.submit()
    return harness.stage.config, harness.pop_task()[1]


@pytest.mark.parametrize(("silent_id", "expected"), [(0, "unanswered"), (RELAY_ID, "deferred"), (OTHER_ID, "deferred")])
def test_silence_counts_only_if_the_relay_and_another_worker_answer(tmp_path, silent_id, expected):
    config, assignment = create_assignment()
    assignment = replace(assignment, contact=Contact(SUBJECT_ID, "", 0, "relayed", Contact(RELAY_ID, "", 0)))

    async def call_node(contact, *_):
        if contact.node_id == silent_id:
            raise UnavailableError("timeout")

    sources = Sources([], [assignment.contact, Contact(OTHER_ID, "", 0)])
    subjects = SubjectClient(
        mock.Mock(call=mock.AsyncMock(return_value=sources), endpoint=mock.Mock(call=call_node)), 3, tmp_path
    )
    fetcher, attempt = subjects.take_fetcher(assignment, config), asyncio.sleep(0, Verdict("unanswered"))
    assert asyncio.run(subjects.observe_attempt(assignment, fetcher, attempt)).outcome == expected


def test_each_step_that_a_statement_may_name_is_pinned_or_refused():
    config, assignment = create_assignment()
    steps, oldest_version = get_checked_steps(config, 20), 20 - config.pipeline.max_staleness
    assert oldest_version - get_step_span(config) in steps and 20 - config.revertible_step_count in steps
    replayer = TaskReplayer(mock.AsyncMock(), mock.Mock(), None, [], assignment.max_step, None)
    assert asyncio.run(replayer.open_step(steps[-1]))
    with pytest.raises(UnsavedStepError):
        asyncio.run(replayer.open_step(steps.stop))


def has_first_upload_progress(tmp_path, monkeypatch, upload_rates):
    """Return has_progress of the first subject's verdict. upload_rates are in bytes a second."""
    config, assignment = create_assignment()
    monkeypatch.setattr(subjects_module, "time", clock := mock.Mock(monotonic=lambda: 0.0))
    replies = [Chunks([bytes(rate)]) for rate in upload_rates]
    subjects = SubjectClient(mock.Mock(endpoint=mock.Mock(call=mock.AsyncMock(side_effect=replies))), 3, tmp_path)
    subjects._probe_routes = mock.AsyncMock(return_value=True)
    others = [replace(assignment, task=mock.Mock(node_id=index)) for index in range(1, len(upload_rates))]
    fetchers = [subjects.take_fetcher(item, config) for item in (assignment, *others)]

    async def download_for_one_second():
        for fetcher in fetchers:
            await fetcher._request_chunks(FetchChunks(b"root", 0, 1, False))
        clock.monotonic = lambda: 1.0
        return Verdict("unanswered")

    verdict = asyncio.run(subjects.observe_attempt(assignment, fetchers[0], download_for_one_second()))
    return verdict.has_progress


@pytest.mark.parametrize(
    ("upload_rates", "expected"), [([10_000] * 6, True), ([10_000], False), ([10_000, 1_000_000], False)]
)
def test_subjects_that_share_a_slow_downlink_make_progress(tmp_path, monkeypatch, upload_rates, expected):
    assert has_first_upload_progress(tmp_path, monkeypatch, upload_rates) == expected


def test_slow_replay_after_an_earlier_slow_download_is_not_attributed_to_the_subject(monkeypatch):
    monkeypatch.setattr(verifier, "_dispatch_task", lambda *_: asyncio.Event().wait())
    materials = mock.Mock(fetcher=mock.Mock(byte_count=1, measure_wait_s=lambda: 15.0))
    assert asyncio.run(verifier.verify_task(create_assignment()[1].task, b"", materials, 0.01)).outcome == "deferred"
