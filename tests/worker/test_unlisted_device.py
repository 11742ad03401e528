"""A device that the run does not pay for ends the worker, once its audits are answered."""

from unittest import mock

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.worker import process


def test_worker_with_evidence_drains_and_then_reports_its_device(monkeypatch):
    monkeypatch.setattr(process, "create_directory", mock.Mock(side_effect=InterruptedError))
    worker = mock.MagicMock(replica=None, _exit_error=None, settings=mock.MagicMock(device="cuda"))
    welcome = mock.Mock(config=create_config({"model": "tiny", "stage_count": 2}), account="ada")
    with pytest.raises(InterruptedError):
        process.Worker._start_replica(worker, welcome)
    worker.leave.assert_called_once_with(drain=True)
    assert "inexact_accounts" in str(worker._exit_error)
