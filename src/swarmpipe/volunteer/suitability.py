"""Whether this machine can work for a run: its memory, disk, speed and reachability."""

import asyncio
import contextlib
import platform
import shutil
import tempfile
import time
from dataclasses import replace
from pathlib import Path
from typing import Literal, NamedTuple

import numpy as np

from swarmpipe.config.defaults import create_config
from swarmpipe.config.run import RunConfig
from swarmpipe.model.gpu.card import open_card
from swarmpipe.model.hardware import create_operations
from swarmpipe.model.layout import create_layout, get_block_indices
from swarmpipe.model.operations import Operations
from swarmpipe.model.self_test import verify_kernels
from swarmpipe.model.stage import StageExecutor, configure_process
from swarmpipe.native.kernels import list_instruction_sets
from swarmpipe.operations.messages import DescribeRun, RunOffer
from swarmpipe.planning.fleet_report import estimate_daily_credit, estimate_monthly_bytes
from swarmpipe.planning.part_time import DAYS_PER_MONTH, estimate_daily_hours, estimate_join_bytes
from swarmpipe.planning.reference_stage import REFERENCE_STAGE
from swarmpipe.planning.requirements import (
    count_hop_operations,
    estimate_requirements,
    list_distinct_layouts,
)
from swarmpipe.planning.roofline import Machine, Swarm, estimate_run
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.invite import Invite
from swarmpipe.protocol.session_messages import JoinRequest
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.formatting import escape_text, format_bytes, format_duration
from swarmpipe.runtime.machine import read_memory
from swarmpipe.runtime.port_probe import probe_port
from swarmpipe.transport.anonymous import call_anonymously
from swarmpipe.transport.endpoint import select_listen_port
from swarmpipe.transport.hedging import call_first_available
from swarmpipe.volunteer.limits import Limits
from swarmpipe.volunteer.state_files import VolunteerFiles
from swarmpipe.worker.identity import create_join_request, prepare_identity
from swarmpipe.worker.settings import WorkerSettings

OFFER_TIMEOUT_S = 8.0
TYPICAL_REPLICA_COUNT, TYPICAL_UPLOAD_MBPS = 100, 40.0  # of the other volunteers, which set the step interval
LIMIT_NAMES = {"compute": "this machine's speed", "upload": "the uplink", "hops an update": "the hops of one update"}
BENCHMARK_DURATION_S = 0.5
# The smallest stage with a large one's FLOP/s. The medium preset's matrices are too small to divide among threads.
BENCHMARK_SHAPE = {"width": 2048, "feed_forward_width": 5632, "sequence_length": 1024, "blocks_per_stage": 1}


class Finding(NamedTuple):
    level: Literal["ok", "warn", "fail"]
    subject: str
    text: str


async def request_offer(
    invite: Invite, probe_port: int = 0, join_request: JoinRequest | None = None, is_admitted: bool = False
) -> RunOffer:
    """Return what the run offers the holder of invite, without joining it."""

    async def request(contact: Contact) -> RunOffer:
        message = DescribeRun(invite.token, probe_port, join_request, is_admitted)
        fingerprint = invite.authority_fingerprint
        return (await call_anonymously(contact.host, contact.port, fingerprint, message, RunOffer, OFFER_TIMEOUT_S))[0]

    offer = await call_first_available(invite.coordinators, request)
    if offer.rejection:
        raise UserError(f"the run refuses this invite: {escape_text(offer.rejection)}")
    return offer


async def open_probe_server(settings: WorkerSettings) -> asyncio.Server:
    """Listen where the worker would."""
    listen_host, listen_port = settings.listen_host, settings.listen_port
    try:
        listen_port = select_listen_port(listen_host, listen_port)
        return await asyncio.start_server(lambda _, writer: writer.close(), listen_host, listen_port)
    except (OSError, OverflowError) as error:
        raise UserError(f"cannot listen on {listen_host}:{listen_port}: {error}") from error


async def probe_run(settings: WorkerSettings) -> tuple[RunConfig | None, list[Finding]]:
    """Have a coordinator dial back and check the directory's key."""
    server = await open_probe_server(settings)
    with contextlib.closing(server):
        try:
            identity = await prepare_identity(settings, None)
            join_request, port = create_join_request(settings, identity.seed), server.sockets[0].getsockname()[1]
            offer = await request_offer(settings.invite, port, join_request, identity.is_admitted)
        except (UnavailableError, UserError) as error:
            return None, [Finding("fail", "run", str(error))]
    assert offer.config is not None, "an offer without a rejection has the configuration"
    summary = f"{offer.config.model.preset} in {offer.config.model.stage_count} stages; account {offer.account!r}"
    if offer.free_node_count:
        run_finding = Finding("ok", "run", f"{summary} may add {offer.free_node_count} more machines")
    else:
        run_finding = Finding("warn", "run", f"{summary} is at its limit, so only its admitted machines can join")
    if offer.is_port_open:
        network_finding = Finding("ok", "network", "the coordinator can dial this machine")
    elif any(await asyncio.gather(*(probe_port(relay.host, relay.port, OFFER_TIMEOUT_S) for relay in offer.relays))):
        network_finding = Finding(
            "ok", "network", "no inbound port; peers connect in reverse, by hole punching or by relay"
        )
    elif offer.relays:
        addresses = escape_text(" or ".join(f"{relay.host}:{relay.port}" for relay in offer.relays))
        text = f"no inbound port, and no relay answers; allow connections to {addresses}, or forward one and set --port"
        network_finding = Finding("fail", "network", text)
    else:
        network_finding = Finding(
            "fail", "network", "no inbound port, and the run has no relay; forward one and set --port"
        )
    return offer.config, [run_finding, network_finding]


def check_resources(config: RunConfig, directory: Path, device: str, limits: Limits) -> list[Finding]:
    needs = estimate_requirements(config, config.model.arithmetic)
    memory = read_memory()
    existing_directory = next(path for path in (directory, *directory.absolute().parents) if path.exists())
    free_disk_bytes = shutil.disk_usage(existing_directory).free + VolunteerFiles(directory).measure_data()
    memory_finding = _compare_need("memory", needs.memory_bytes, memory.total_bytes, limits.memory_bytes)
    if memory_finding.level == "ok" and needs.memory_bytes > memory.available_bytes:
        text = f"{memory_finding.text}, but only {format_bytes(memory.available_bytes)} is free; close other programs"
        memory_finding = Finding("warn", "memory", text)
    elif memory_finding.level == "ok" and needs.auditing_memory_bytes > (limits.memory_bytes or memory.total_bytes):
        text = f"{memory_finding.text}; paid audits of others need {format_bytes(needs.auditing_memory_bytes)}"
        memory_finding = Finding("ok", "memory", text)
    try:
        tempfile.TemporaryFile(dir=existing_directory).close()
    except OSError as error:
        return [memory_finding, Finding("fail", "disk", f"cannot write to {existing_directory}: {error.strerror}")]
    return [memory_finding, _compare_need("disk", needs.disk_bytes, free_disk_bytes, limits.disk_bytes)]


def require_resources(config: RunConfig, settings: WorkerSettings, limits: Limits) -> None:
    for finding in check_resources(config, settings.directory, settings.device, limits):
        if finding.level == "fail":
            raise UserError(f"this machine cannot hold a stage: {finding.subject}: {finding.text}")


def check_speed(config: RunConfig, rate: float, thread_count: int, device: str) -> Finding:
    hop_s = max(map(count_hop_operations, list_distinct_layouts(config))) / rate
    text = (
        f"{rate / 1e9:,.0f} GFLOP/s in {config.model.arithmetic} on {device} "
        f"({platform.machine()}, {list_instruction_sets()[0]} kernels, --threads {thread_count}): "
        f"{format_duration(hop_s)} a hop, with a step every {format_duration(config.optimizer.step_interval_s)} or more"
    )
    if hop_s > config.pipeline.max_staleness * config.optimizer.step_interval_s:
        return Finding("fail", "speed", f"{text}; every hop would be stale, and earn nothing")
    if hop_s > config.optimizer.step_interval_s / 4:
        return Finding("warn", "speed", f"{text}; many hops may be stale, so raise --threads")
    return Finding("ok", "speed", text)


def check_work(config: RunConfig, operation_rate: float, upload_mbps: float | None, limits: Limits) -> list[Finding]:
    """Project this machine in a typical swarm: what limits it, its traffic and its credit."""
    own = Machine(
        fraction=0.0, operation_rate=operation_rate, upload_mbps=upload_mbps or TYPICAL_UPLOAD_MBPS, rtt_s=0.1
    )
    typical_rate = min(operation_rate, REFERENCE_STAGE.operation_rate)
    typical = replace(own, fraction=1.0, operation_rate=typical_rate, upload_mbps=TYPICAL_UPLOAD_MBPS)
    replica_counts = [TYPICAL_REPLICA_COUNT] * config.model.stage_count
    estimate = estimate_run(config, Swarm(replica_counts=replica_counts, machines=[own, typical], churn_per_hour=0))
    machine = estimate.machines[0]
    step_mbps, hop_mbps = (rate / 125_000 for rate in (machine.step_upload_rate, machine.hop_upload_rate))
    text = f"rounds and audits take about {step_mbps:.1f} of {own.upload_mbps:g} Mbps"
    if not machine.hop_rate and machine.limit == "upload":
        return [Finding("fail", "upload", f"{text}, which leaves none for hops, and only those earn credit")]
    text += f", and hops {hop_mbps:.1f}" + ("" if upload_mbps else "; give your own rate as --upload-mbps")
    findings = [Finding("ok", "upload", text)]

    hours, limit = limits.hours.duration_hours if limits.hours else 24.0, LIMIT_NAMES[machine.limit]
    if limits.monthly_traffic_bytes is not None:
        capped_hours = estimate_daily_hours(config, limits.monthly_traffic_bytes, 3600 * machine.traffic_rate)
        hours, limit = min((hours, limit), (capped_hours, "--monthly-traffic-gb"), key=lambda item: item[0])
    text = (
        f"about {format_bytes(estimate_monthly_bytes(estimate, 0, hours))} a month in both directions, in "
        f"{DAYS_PER_MONTH * hours:.3g} hours, and {format_bytes(estimate_join_bytes(config))} a start"
    )
    findings.append(Finding("ok" if hours else "fail", "traffic", text))
    text = f"about {estimate_daily_credit(config, estimate, 0, hours):,.0f} a day in a full swarm, limited by {limit}"
    return [*findings, Finding("ok", "credit", text)]


def measure_operation_rate(config: RunConfig, thread_count: int, device: str) -> float:
    """Return the FLOP/s of hops of the run's own middle stage or, if that is too wide for a CPU, of BENCHMARK_SHAPE."""
    if device == "cpu" and config.model.width > BENCHMARK_SHAPE["width"]:
        config = create_config(
            {"model": "20b", "stage_count": 3, "arithmetic": config.model.arithmetic, **BENCHMARK_SHAPE}
        )
    configure_process(thread_count)
    verify_kernels()
    block_count = len(get_block_indices(config, config.model.stage_count // 2))
    if config.model.block_count is not None:
        config = config.replace_values(block_count=None, blocks_per_stage=block_count)
    layout = create_layout(config.replace_values(stage_count=3), 1)
    card = open_card(device)
    operations: Operations = card.open_trainer(layout) if card else create_operations(config.model.arithmetic)
    executor = StageExecutor(layout, config.model.arithmetic, operations=operations)
    generator = np.random.default_rng(0)
    executor.load_weights(np.resize(0.02 * generator.standard_normal(100_003, np.float32), layout.parameter_count))
    inputs = generator.standard_normal(
        (config.pipeline.microbatch_size, config.model.sequence_length, config.model.width), np.float32
    )
    accumulator = operations.create_sums(layout.parameter_count)
    durations_s: list[float] = []
    while len(durations_s) < 2 or sum(durations_s[1:]) < BENCHMARK_DURATION_S:
        start_time = time.perf_counter()
        executor.backward(inputs, executor.forward(inputs), accumulator)
        durations_s.append(time.perf_counter() - start_time)
    return count_hop_operations(layout) / float(np.median(durations_s[1:]))  # The first touches new pages.


def _compare_need(resource: str, needed_bytes: float, machine_bytes: float, cap_bytes: float | None) -> Finding:
    need = f"a stage needs about {format_bytes(needed_bytes)}"
    if cap_bytes is not None and needed_bytes > cap_bytes:
        return Finding("fail", resource, f"{need}; --max-{resource}-gb allows {format_bytes(cap_bytes)}")
    level: Literal["ok", "fail"] = "ok" if needed_bytes <= machine_bytes else "fail"
    return Finding(level, resource, f"{need}; this machine has {format_bytes(machine_bytes)}")
