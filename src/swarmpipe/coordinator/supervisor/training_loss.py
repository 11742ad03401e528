"""The training loss that a run displays. The last stage's replicas report it, so it is their median."""

import statistics

REPORT_LIFETIME_STEPS = 3
MIN_REPORT_COUNT = 3  # With one false report among these, the median lies between two true ones.
SMOOTHING_WEIGHT = 0.02  # of one microbatch among those of all replicas
MAX_REPLICA_WEIGHT = 0.25


class TrainingLoss:
    def __init__(self) -> None:
        self._reports: dict[int, tuple[float, int]] = {}  # by node id: the moving average, and the latest step

    def add_loss(self, node_id: int, loss: float, step: int) -> None:
        average, _ = self._reports.get(node_id, (loss, step))
        weight = min(MAX_REPLICA_WEIGHT, SMOOTHING_WEIGHT * len(self._reports))
        self._reports[node_id] = average + weight * (loss - average), step

    def clear(self) -> None:
        """Forget the losses of weights that a rollback has abandoned."""
        self._reports = {}

    def compute_median(self, step: int, replica_count: int) -> float:
        """Return 0, which means unknown, unless MIN_REPORT_COUNT and over a third of the replicas have reported."""
        self._reports = {key: item for key, item in self._reports.items() if item[1] + REPORT_LIFETIME_STEPS > step}
        losses = [loss for loss, _ in self._reports.values()]
        return statistics.median(losses) if len(losses) >= max(MIN_REPORT_COUNT, replica_count // 3 + 1) else 0.0
