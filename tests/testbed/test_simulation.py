"""Seeded simulations of the production coordinator. `python benchmarks/simulate.py trace --seed N` replays one."""

import dataclasses
import os
import subprocess
import sys
from collections import Counter

import pytest
from swarmpipe.testbed.simulation.storage import ModelLog

from swarmpipe.coordinator import replicated_log
from swarmpipe.coordinator.leader.decisions import Leader
from swarmpipe.coordinator.supervisor import holders
from swarmpipe.ledger.accounting import Ledger
from swarmpipe.runlog import state
from swarmpipe.runlog.batches import BatchTable
from swarmpipe.testbed.simulation.faults import PHASES
from swarmpipe.testbed.simulation.run import Simulation, SimulationError
from swarmpipe.testbed.simulation.settings import sample_settings

SEEDS_PER_TEST = 100


@pytest.mark.parametrize("first_seed", [0, SEEDS_PER_TEST])
def test_promises_hold_and_training_recovers(first_seed):
    faults, refused_hops = Counter(), Counter()
    for seed in range(first_seed, first_seed + SEEDS_PER_TEST):
        simulation = Simulation(sample_settings(seed))
        counts = simulation.run().counts
        faults.update(counts["faults"])
        refused_hops.update(counts["refused_hops"])
    assert set(simulation.faults.actions) <= faults.keys()
    assert len(faults.keys() & PHASES) >= len(PHASES) - 2  # the phases of flags and elections are rare
    assert refused_hops.keys() >= {"stale", "duplicate_batch", "flagged_dependency"}


def test_seed_determines_the_log_in_another_process():
    code = (
        "from swarmpipe.testbed.simulation.run import Simulation;"
        "from swarmpipe.testbed.simulation.settings import sample_settings;"
        "print([Simulation(sample_settings(seed)).run().log_digest for seed in (2, 1, 0)][::-1])"
    )
    environment = os.environ | {"PYTHONHASHSEED": "1"}
    output = subprocess.run([sys.executable, "-c", code], env=environment, capture_output=True, text=True, check=True)
    digests = [Simulation(sample_settings(seed)).run().log_digest for seed in range(3)]
    assert output.stdout.strip() == str(digests)
    assert len(set(digests)) == 3


def append_without_fencing(log, writer_index, index, entry, append_entry=ModelLog.append_entry):
    return append_entry(log, writer_index, len(log.entries) if b"BatchesLeased" in entry else index, entry)


async def store_blobs_locally(log, blobs):
    log.replica.archive.put_blobs(blobs)


@pytest.mark.parametrize(
    ("owner", "attribute", "replacement", "expected"),
    [
        (holders, "is_proof_valid", lambda *arguments: True, "is not on the disks"),
        (replicated_log.ReplicatedLog, "_replicate_blobs", store_blobs_locally, "is on only 1 coordinators"),
        (state, "is_fresh", lambda version, step, limit: step - version <= limit + 1, "promise 2"),
        (BatchTable, "mark_saved", lambda *arguments: None, "promise 3"),
        (state.RunState, "depends_on_flagged", lambda *arguments: False, "depends on the flagged nodes"),
        (Ledger, "apply_flag", lambda *arguments: None, "promise 4"),
        (ModelLog, "append_entry", append_without_fencing, "promise [35]|which the log lacks"),
        (Leader, "_propose_flags", lambda *arguments: None, "no progress"),
    ],
    ids=["proof", "majority", "staleness", "duplicates", "exclusion", "credit", "fencing", "progress"],
)
def test_simulation_finds_a_planted_bug(monkeypatch, owner, attribute, replacement, expected):
    monkeypatch.setattr(owner, attribute, replacement)
    with pytest.raises(SimulationError, match=rf"seed=\d+ failed.*({expected})"):
        for seed in range(SEEDS_PER_TEST):
            Simulation(dataclasses.replace(sample_settings(seed), fault_interval_s=2.0, has_worker_filters=False)).run()
