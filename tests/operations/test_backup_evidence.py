"""A backup copies all intact evidence, whichever files are missing or damaged."""

from swarmpipe.operations.backup import _copy_evidence
from swarmpipe.operations.runs import RunLocation
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.runlog.entries import Flag, NodesFlagged
from swarmpipe.verification.evidence_directory import get_evidence_path, has_evidence
from tests.ledger.run_log import RunLog


def test_missing_evidence_does_not_hide_older_evidence(tmp_path):
    log, messages = RunLog(tmp_path, ["ada", "bob"], holding_steps=8), []
    flags = [Flag(node_id, "reason", hash_bytes(b"%d" % node_id)) for node_id in (100, 101)]
    log.append_entry(NodesFlagged(flags))
    while log.state.recent_flag_steps:
        log.save_step()
    (path := get_evidence_path(tmp_path / "referee", 100)).parent.mkdir(parents=True)
    path.write_bytes(b"SWPEVID1" + (3).to_bytes(8, "little") + b"100")  # Of that format, only the header is hashed.
    source = RunLocation("lab", None, [], [tmp_path / "referee"])
    _copy_evidence(source, log.state, lambda stage_index: [tmp_path / "backup"], messages.append)
    assert [has_evidence(tmp_path / "backup", flag) for flag in flags] == [True, False]
    assert len(messages) == 1 and "node 101" in messages[0]
