"""The report of a flag names the steps that depend on the node, even if it submitted no update."""

from swarmpipe.dashboard.accounts import create_flag_row
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.reports.explanation import describe_flag
from tests.ledger.run_log import RunLog


def test_flag_report_has_the_steps_in_which_others_saved_its_values(tmp_path):
    log = RunLog(tmp_path, ["forger", "consumer"])
    for step in range(1, 7):
        log.save_step(log.create_work(101, [1]), dependencies=pack_ids([100, 101] if step >= 4 else [101]))
    log.flag_node(100)
    assert "can be in every stage of saved steps 4 to 6" in "".join(describe_flag(log.state, 100))
    assert "roll back to step 3 or an earlier one" in "".join(create_flag_row(log.state, 100).actions)
