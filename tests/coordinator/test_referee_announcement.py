"""A starting coordinator learns of added referees, and keeps the contacts of run.json."""

from unittest import mock

from swarmpipe.coordinator.process import Coordinator
from swarmpipe.protocol.contact import REFEREE_IDS, Contact
from swarmpipe.runlog.messages import AnnounceReferee


def test_only_an_added_referee_can_announce_its_own_contact():
    coordinator, configured = mock.Mock(), Contact(REFEREE_IDS[0], "configured", 1)
    coordinator.lab.description.referees = [configured]
    for sender_index, index in [(0, 0), (2, 1), (1, 1)]:
        connection = mock.Mock(peer=mock.Mock(node_id=REFEREE_IDS[sender_index]))
        Coordinator._handle_referee(coordinator, connection, AnnounceReferee(Contact(REFEREE_IDS[index], "new", 1)))
    coordinator._add_sources.assert_called_once_with([Contact(REFEREE_IDS[1], "new", 1)])
