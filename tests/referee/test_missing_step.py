"""A step that the referee lacks voids credit only if the subject, which must hold it, has answered without it."""

import asyncio
from unittest import mock

import pytest

from swarmpipe.protocol.audit_messages import Verdict
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.session_messages import Sources
from swarmpipe.referee.subjects import SubjectClient
from swarmpipe.runtime.errors import UnavailableError
from tests.referee.test_subjects import OTHER_ID, create_assignment
from tests.verification.audit_harness import SUBJECT_ID


@pytest.mark.parametrize(("silent_id", "expected"), [(0, "missing_step"), (SUBJECT_ID, "unanswered")])
def test_step_is_missing_only_if_the_subject_answers(tmp_path, silent_id, expected):
    async def call_node(contact, *_):
        if contact.node_id == silent_id:
            raise UnavailableError("timeout")

    config, assignment = create_assignment()
    get_sources = mock.AsyncMock(return_value=Sources([], [Contact(OTHER_ID, "", 0)]))
    subjects = SubjectClient(mock.Mock(call=get_sources, endpoint=mock.Mock(call=call_node)), 3, tmp_path)
    fetcher, attempt = subjects.take_fetcher(assignment, config), asyncio.sleep(0, Verdict("missing_step"))
    assert asyncio.run(subjects.observe_attempt(assignment, fetcher, attempt)).outcome == expected
