import os

from swarmpipe.verification.evidence_directory import get_evidence_path, has_evidence, prune_evidence, retain_evidence

from swarmpipe.replication.retention import list_contestable_flags
from swarmpipe.runlog.appeals import Appeal
from swarmpipe.runlog.entries import AppealAnswered, AppealFiled, Flag
from tests.ledger.run_log import RunLog


def test_flag_is_contestable_for_the_holding_period_and_while_a_timely_appeal_is_open(tmp_path):
    def list_node_ids():
        return [flag.node_id for flag in list_contestable_flags(log.state)]

    log = RunLog(tmp_path, ["ada", "bob"], holding_steps=8)
    log.flag_node(100)
    log.flag_node(101)
    while log.state.step < 8:
        log.save_step()
    assert list_node_ids() == [100, 101]
    for node_id in (100, 101):
        log.append_entry(AppealFiled(Appeal(node_id, "it was the memory", 0.0, log.state.step, "")))
        log.save_step()
    assert list_node_ids() == [100]
    log.append_entry(AppealAnswered(100, "the evidence is confirmed"))
    assert list_node_ids() == []


def test_oldest_evidence_beyond_the_limit_is_deleted_unless_its_flag_is_contestable(tmp_path):
    flags = [Flag(100 + index, "", bytes([index])) for index in range(5)]
    for flag in flags:
        (path := get_evidence_path(tmp_path, flag.node_id)).parent.mkdir(exist_ok=True)
        path.write_bytes(bytes(100))
        os.utime(path, (flag.node_id, flag.node_id))
        retain_evidence(tmp_path, flag)
    prune_evidence(tmp_path, flags[:1], max_bytes=250)
    assert [has_evidence(tmp_path, flag) for flag in flags] == [True, False, False, True, True]
    assert len(list(path.parent.iterdir())) == 6
