"""`volunteer appeal` asks several coordinators, so a copy of it can arrive after the operator's answer."""

import asyncio
from unittest import mock

from swarmpipe.operations.volunteer_messages import AppealStatement, FileAppeal
from swarmpipe.operations.volunteer_service import VolunteerService
from swarmpipe.runlog import entries
from tests.ledger.run_log import RunLog


def test_only_a_new_command_files_an_appeal_after_the_answer(tmp_path):
    log = RunLog(tmp_path, ["ada"])
    coordinator = mock.Mock(state=log.state, get_unix_time=lambda: 0.0)
    coordinator.log.append = mock.AsyncMock(side_effect=lambda propose: log.append_entry(propose()[0]))
    service = VolunteerService(coordinator, mock.AsyncMock(return_value=log.state))

    def file_appeal(command_id):
        statement = mock.Mock(signer_id=100, verify=lambda *_: AppealStatement("text", command_id))
        return asyncio.run(service._handle_appeal(mock.Mock(), FileAppeal(statement))).appeal.answer

    assert file_appeal(b"first") == ""
    log.append_entry(entries.AppealAnswered(100, "no"))
    assert (file_appeal(b"first"), file_appeal(b"second")) == ("no", "")
