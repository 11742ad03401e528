from swarmpipe.testbed.launch.display import PLAIN_INTERVAL_S, Display
from swarmpipe.testbed.node.run_view import RunView


def test_pause_reason_appears_only_when_the_step_does_not_advance(capsys):
    with Display() as display:
        for index, step in enumerate((1, 2, 2), 1):
            display.get_seconds = lambda index=index: index * PLAIN_INTERVAL_S
            display.show_view(RunView(step=step, pause_reasons=["stage 0: no holder"]), end_s=60)
    assert ["paused stage 0" in line for line in capsys.readouterr().out.splitlines()] == [False, False, True]


def test_heldout_loss_comes_from_the_coordinators(capsys):
    with Display() as display:
        display.get_seconds = lambda: PLAIN_INTERVAL_S
        display.show_view(RunView(step=2, heldout_losses=[5.0, 4.25]), end_s=60)
    assert "held-out loss 4.250" in capsys.readouterr().out
