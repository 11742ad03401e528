"""Runs `swarmpipe join` with an event for each pass, and optionally as a cheater.

python join.py STRATEGY|honest CHEAT_START_MONOTONIC_TIME PROBABILITY join INVITE [OPTION...]
"""

import dataclasses
import sys
import time

from swarmpipe.cli.main import main
from swarmpipe.testbed.cheaters.factory import CheatPlan, create_cheater_class
from swarmpipe.volunteer import runner

if __name__ == "__main__":
    strategy, start_time, probability = sys.argv.pop(1), float(sys.argv.pop(1)), float(sys.argv.pop(1))
    worker_class = runner.Worker
    if strategy != "honest":
        plan = CheatPlan(strategy, probability, lambda: time.monotonic() >= start_time, set, 1)
        worker_class = create_cheater_class(worker_class, plan)
    runner.Worker = lambda settings: worker_class(dataclasses.replace(settings, is_verbose=True))
    sys.exit(main())
