"""Resource use over time, combined over the machines of a run."""

import statistics
from collections import defaultdict
from collections.abc import Sequence

from swarmpipe.testbed.history import Record
from swarmpipe.testbed.launch.resources import SAMPLE_INTERVAL_S
from swarmpipe.testbed.report.distributions import describe_values


def summarize_resources(history: Sequence[Record]) -> Record:
    samples = [record for record in history if record["event"] == "resources"]
    samples_by_period = defaultdict(list)
    for sample in samples:
        samples_by_period[sample["seconds"] // SAMPLE_INTERVAL_S].append(sample)
    series = [_combine_samples(group) for _, group in sorted(samples_by_period.items())]
    # The first sample precedes training, so it would lower the mean.
    pss_values = [point["worker"]["pss_mib"] for point in series[1:] or series if "pss_mib" in point["worker"]]
    return {
        "worker_pss_mib": round(statistics.fmean(pss_values), 1) if pss_values else None,
        "cpu_starvation": {
            "pressure": describe_values(s["cpu_pressure"] for s in samples if s["cpu_pressure"] is not None),
            "worker_run_queue_wait": _describe_waits([sample["worker"] for sample in samples]),
            "lab_run_queue_wait": _describe_waits([usage for sample in samples for usage in sample["lab"].values()]),
        },
        "resources": series,
    }


def _describe_waits(usages: Sequence[Record]) -> dict[str, float] | None:
    return describe_values(usage["run_queue_wait"] for usage in usages if "run_queue_wait" in usage)


def _combine_samples(samples: Sequence[Record]) -> Record:
    means = {}
    for key in sorted({key for sample in samples for key in sample["worker"]}):
        pairs = [(sample["worker"][key], sample["worker_count"]) for sample in samples if key in sample["worker"]]
        means[key] = round(sum(value * count for value, count in pairs) / sum(count for _, count in pairs), 3)
    return {
        "seconds": min(sample["seconds"] for sample in samples),
        "worker_count": sum(sample["worker_count"] for sample in samples),
        "worker": means,
        "lab": {name: usage for sample in samples for name, usage in sample["lab"].items()},
    }
