"""What `doctor` and the worker's state say to a machine without an inbound port."""

import asyncio
import socket
from unittest import mock

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.operations.messages import RunOffer
from swarmpipe.protocol.contact import Contact
from swarmpipe.volunteer import suitability
from swarmpipe.worker.process import Worker
from swarmpipe.worker.settings import WorkerSettings


@pytest.mark.parametrize(("is_listening", "expected_level"), [(True, "ok"), (False, "fail")])
def test_machine_behind_nat_needs_a_relay_that_answers(tmp_path, monkeypatch, is_listening, expected_level):
    with socket.socket() as relay:
        relay.bind(("127.0.0.1", 0))
        if is_listening:
            relay.listen()
        config = create_config({"model": "tiny", "stage_count": 2})
        offer = RunOffer(config=config, relays=[Contact(30, *relay.getsockname())])
        monkeypatch.setattr(suitability, "request_offer", mock.AsyncMock(return_value=offer))
        monkeypatch.setattr(suitability, "prepare_identity", mock.AsyncMock())
        monkeypatch.setattr(suitability, "create_join_request", mock.Mock())
        settings = WorkerSettings(directory=tmp_path, invite=None, listen_host="127.0.0.1")
        assert asyncio.run(suitability.probe_run(settings))[1][1].level == expected_level


def test_worker_that_no_peer_can_dial_is_not_working():
    worker = mock.MagicMock(_is_draining=False, session=mock.Mock(is_dialable=False), replica=mock.Mock(base_step=3))
    progress = Worker._describe_replica(worker)
    assert progress.condition == "connecting" and "relay" in progress.detail
