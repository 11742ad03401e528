"""What the public page tells a visitor that one desktop gives."""

from swarmpipe.config.run import RunConfig
from swarmpipe.dashboard.status import MachineCosts
from swarmpipe.planning.reference_stage import REFERENCE_STAGE
from swarmpipe.planning.report import SECONDS_PER_MONTH, estimate_worker_requirements
from swarmpipe.planning.roofline import Machine, Swarm, estimate_run

UPLOAD_MBPS = 40.0


def estimate_machine_costs(config: RunConfig) -> MachineCosts:
    """Project a desktop that is always online and has no cap, in a swarm of 4,000."""
    machine = Machine(operation_rate=REFERENCE_STAGE.operation_rate, upload_mbps=UPLOAD_MBPS, rtt_s=0.125)
    replica_counts = [4000 // config.model.stage_count] * config.model.stage_count
    estimate = estimate_run(config, Swarm(replica_counts=replica_counts, machines=[machine], churn_per_hour=0.15))
    needs = estimate_worker_requirements(config)
    return MachineCosts(
        upload_mbps=UPLOAD_MBPS,
        monthly_traffic_bytes=estimate.machines[0].traffic_rate * SECONDS_PER_MONTH,
        daily_write_bytes=estimate.machines[0].write_rate * 86_400,
        memory_bytes=needs.memory_bytes,
        disk_bytes=needs.disk_bytes,
    )
