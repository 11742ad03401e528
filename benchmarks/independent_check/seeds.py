"""Judges simulated seeds a second time, after the simulator's own checks. Set TMPDIR to a RAM disk.

python -m benchmarks.independent_check.seeds --seed 1000 --count 100 --processes 4
"""

import argparse
import sys
import tempfile
import traceback
from collections import Counter
from pathlib import Path

from benchmarks.independent_check.verify import RunCheck
from swarmpipe.testbed.simulation.run import Simulation, SimulationError
from swarmpipe.testbed.simulation.search import create_pool
from swarmpipe.testbed.simulation.settings import list_strategies, sample_settings


def judge_seed(seed):
    """Return the failure, or "", and the counts."""
    settings = sample_settings(seed)
    subject = f"{seed=} {list_strategies(settings)}"
    with tempfile.TemporaryDirectory() as name:
        try:
            Simulation(settings, Path(name)).run()
            findings = RunCheck(Path(name)).judge_run()
        except SimulationError as error:
            return f"{subject} simulator: {error}"[:800], Counter()
        except Exception:
            return f"{subject} {traceback.format_exc()}", Counter()
    failure = f"{subject} independent check: {dict(findings.examples)}"[:800]
    return failure if findings.examples else "", findings.counts


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default in (("--seed", 0), ("--count", 100), ("--processes", 1)):
        parser.add_argument(name, type=int, default=default)
    options, totals, failure_count = parser.parse_args(), Counter(), 0
    with create_pool(options.processes) as pool:
        outcomes = pool.imap_unordered(judge_seed, range(options.seed, options.seed + options.count))
        for done_count, (failure, counts) in enumerate(outcomes, 1):
            totals += counts
            failure_count += bool(failure)
            if failure or done_count % 10 == 0:
                print(f"{done_count} done, {failure_count} failed. {failure}", flush=True)
    print(f"{options.count - failure_count} of {options.count} seeds passed: {dict(totals)}")
    return int(bool(failure_count))


if __name__ == "__main__":
    sys.exit(main())
