"""No proposal of the leader exceeds the log's limit."""

import asyncio
from unittest import mock

import pytest

from swarmpipe.coordinator.leader.service import LeaderService
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID
from swarmpipe.protocol.encoding import encode
from swarmpipe.runlog import entries
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.storage.log import check_entry_size
from tests.coordinator.test_lifecycle import create_state

CHECKS = [entries.CheckOpened(index.to_bytes(16), 100, 0, index, bytes(1000)) for index in range(3000)]
FLAGS = [entries.Flag(index, "x" * 1000, b"") for index in range(3000)]
NODES = [entries.NodeRecord(index, b"", "x" * 4000, b"", "", 0) for index in range(1000)]


def append_entry(entry):
    """Return what the leader appends if it proposes entry."""

    async def append(propose):
        check_entry_size(encode(appended := propose()[0]))
        return appended

    async def run_leader():
        state, lab = create_state(), mock.MagicMock()
        apply_entry(state, entries.RolesAssigned(0, [0, 0]))
        lab.credentials.peer.node_id = FIRST_COORDINATOR_ID
        service = LeaderService(lab, state, mock.Mock(append=append), mock.Mock(), mock.Mock(), {}, mock.Mock(), float)
        return await service._append(lambda leader: (entry, []))

    return asyncio.run(run_leader())


@pytest.mark.parametrize(
    ("entry", "expected"),
    [
        (
            entries.AuditsRecorded.create(0, entries.AuditOutcomes(CHECKS)),
            entries.AuditsRecorded({0: len(CHECKS)}, entries.AuditOutcomes(CHECKS[:750])),
        ),
        (entries.NodesFlagged(FLAGS), entries.NodesFlagged(FLAGS[:750])),
        (entries.NodesAdmitted(NODES), entries.NodesAdmitted(NODES[:250])),
    ],
)
def test_large_entry_keeps_its_leading_items(entry, expected):
    assert append_entry(entry) == expected
    assert append_entry(expected) == expected
