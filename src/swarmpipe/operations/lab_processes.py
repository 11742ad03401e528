"""Runs a coordinator of a real run, with its operator service and dashboard."""

import asyncio
import contextlib
import functools
import gc
import sys
import time
from collections.abc import Awaitable, Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

from swarmpipe.config.lab import is_loopback
from swarmpipe.config.run import RunConfig
from swarmpipe.coordinator.process import Coordinator, CoordinatorSettings
from swarmpipe.coordinator.supervisor_host import SupervisorHost
from swarmpipe.dashboard.server import PASSWORD_FILE_NAME, serve_dashboard
from swarmpipe.dashboard.status import MachineCosts
from swarmpipe.dashboard.webhook import INCIDENTS_FILE_NAME, AlertNotifier
from swarmpipe.operations.etcd_files import forbid_bootstrap, get_client_tls, get_client_url, get_listen_host
from swarmpipe.operations.fencing import claim_store, fence_predecessors, watch_successors
from swarmpipe.operations.portal_service import PortalService
from swarmpipe.operations.run_file import DASHBOARD_PORT_OFFSET
from swarmpipe.operations.service import OperatorService
from swarmpipe.operations.unlogged_dates import is_date_loggable, read_dates
from swarmpipe.runlog.entries import PeriodClosed, Proposal
from swarmpipe.runlog.lab_directories import Address, LabDirectory, format_address
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.files import write_durably

STATE_POLL_INTERVAL_S = 1.0
STATE_LOG_INTERVAL_S = 30.0
ALERT_POLL_INTERVAL_S = 5.0


def log_line(text: str) -> None:
    with contextlib.suppress(OSError):  # A full disk drops the line, like an event.
        print(f"{time.strftime('%H:%M:%S')} {text}", file=sys.stderr, flush=True)


def select_listen_host(lab: LabDirectory, listen_host: str | None) -> str:
    """Return the interface for this directory's process, and log it."""
    contact = lab.get_own_contact()
    listen_host = listen_host or get_listen_host(contact.host)
    log_line(f"starting the {lab.role} on {format_address(listen_host or '*', contact.port)}")
    return listen_host


def create_coordinator_settings(lab: LabDirectory) -> CoordinatorSettings:
    if len(contacts := lab.description.coordinators) == 1:
        return CoordinatorSettings(directory=lab.path)
    endpoints = [*map(get_client_url, dict.fromkeys([lab.get_own_contact(), *contacts]))]
    return CoordinatorSettings(directory=lab.path, etcd_endpoints=endpoints, etcd_tls=get_client_tls(lab.path))


def _store_dashboard_password(lab: LabDirectory) -> str:
    """Return the password, which is the same for all coordinators and changes with a restore."""
    password, path = lab.load_secret().derive("dashboard password")[:16].hex(), lab.path / PASSWORD_FILE_NAME
    if not path.exists():
        write_durably(path, [f"{password}\n".encode()], private=True)
    return password


async def _log_exported_dates(coordinator: Coordinator) -> None:
    def propose_date(entry: PeriodClosed) -> Proposal | None:
        return (entry, []) if is_date_loggable(coordinator.state.period_ends, entry) else None

    for entry in read_dates([coordinator.lab.path]):
        while propose_date(entry):
            try:
                await coordinator.log.append(functools.partial(propose_date, entry))
            except UnavailableError:
                await asyncio.sleep(STATE_POLL_INTERVAL_S)


async def run_coordinator(
    directory: Path,
    listen_host: str | None,
    dashboard_address: Address | None,
    public_address: Address | None,
    dataset: str | None,
    estimate_costs: Callable[[RunConfig], MachineCosts],
) -> None:
    lab = LabDirectory.open(directory, "coordinator")
    settings = replace(
        create_coordinator_settings(lab), listen_host=select_listen_host(lab, listen_host), dataset=dataset
    )
    asyncio.get_running_loop().set_exception_handler(_report_loop_error)
    gc.freeze()  # A collection that scans the imported modules would block the event loop for 0.1 to 0.2 s.
    coordinator = Coordinator(settings)
    coordinator.on_start += [
        _log_exported_dates,
        claim_store,
        lambda _: watch_successors(lab, coordinator.store, coordinator.endpoint),
        fence_predecessors,
    ]
    service = OperatorService(coordinator)
    service.status.machine_costs = estimate_costs(lab.description.config)
    coordinator.on_start += [
        PortalService(coordinator, service, log_line).register_handlers,
        lambda _: _post_alerts(coordinator, service),
    ]
    host, port = dashboard_address or ("127.0.0.1", lab.get_own_contact().port + DASHBOARD_PORT_OFFSET)
    async with contextlib.AsyncExitStack() as stack:
        password = "" if is_loopback(host) else _store_dashboard_password(lab)
        await stack.enter_async_context(serve_dashboard(service, host, port, password=password))
        log_line(f"dashboard at http://{format_address(host, port)}/, metrics at /metrics")
        if public_address:
            await stack.enter_async_context(serve_dashboard(service, *public_address, is_public=True))
            log_line(f"public dashboard at http://{format_address(*public_address)}/")
        if settings.etcd_endpoints:
            stack.callback(asyncio.create_task(_watch_etcd_start(directory)).cancel)
        log_task = asyncio.create_task(_log_state(service))
        try:
            await coordinator.run()
        finally:
            log_task.cancel()


async def run_supervisor_host(directory: Path, listen_host: str | None, dataset: str | None) -> None:
    listen_host = select_listen_host(LabDirectory.open(directory, "supervisor"), listen_host)
    host = SupervisorHost(CoordinatorSettings(directory=directory, listen_host=listen_host, dataset=dataset))

    async def log_changes() -> None:
        logged_condition = ""
        while True:
            await asyncio.sleep(STATE_POLL_INTERVAL_S)
            if host.follower.is_current and host.supervisors:
                condition = f"supervising stages {sorted(host.supervisors.supervisors)}"
            else:
                condition = f"catching up with the log; latest error: {host.follower.error or 'none'}"
            if condition != logged_condition:
                log_line(logged_condition := condition)

    log_task = asyncio.create_task(log_changes())
    try:
        await host.run()
    finally:
        log_task.cancel()


async def run_monitored_service(run_service: Callable[[], Awaitable[None]], get_log_error: Callable[[], str]) -> None:
    """Await run_service, and print each distinct result of get_log_error once per outage."""

    async def log_errors() -> None:
        logged_errors: set[str] = set()
        while True:
            await asyncio.sleep(STATE_POLL_INTERVAL_S)
            if (error := get_log_error()) and error not in logged_errors:
                log_line(f"cannot read the log: {error}")
                logged_errors.add(error)
            elif logged_errors and not error:
                log_line("the log is current")
                logged_errors.clear()

    log_task = asyncio.create_task(log_errors())
    try:
        await run_service()
    finally:
        log_task.cancel()


def _report_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """uvloop reports a TLS record that arrives for a cancelled etcd request as a fatal error, with a traceback."""
    if context["message"] != "Fatal error on SSL protocol" or "handler is closed" not in str(context.get("exception")):
        loop.default_exception_handler(context)


async def _watch_etcd_start(directory: Path) -> None:
    while True:
        try:
            if forbid_bootstrap(directory):
                return
        except OSError as error:
            log_line(f"cannot update etcd/etcd.yaml: {error}")
        await asyncio.sleep(STATE_POLL_INTERVAL_S)


async def _post_alerts(coordinator: Coordinator, service: OperatorService) -> None:
    notifier = AlertNotifier(f"coordinator {coordinator.index}", log_line, coordinator.lab.path / INCIDENTS_FILE_NAME)
    while True:
        await asyncio.sleep(ALERT_POLL_INTERVAL_S)
        if url := service.status.get_lab_settings().alert_webhook:
            with contextlib.suppress(UnavailableError):
                await notifier.post_changes(url, await service.fetch_status(), coordinator.is_leader, time.monotonic())


async def _log_state(service: OperatorService) -> None:
    """Log each change of the leader or of the reasons for a pause, and the step every STATE_LOG_INTERVAL_S."""
    logged_condition, log_time = "", 0.0
    while True:
        await asyncio.sleep(STATE_POLL_INTERVAL_S)
        try:
            status = await service.fetch_status()
        except UnavailableError as error:
            progress, condition = "", str(error)
        else:
            leader = next((row.address for row in status.coordinators if row.is_leader), "none")
            progress = f"step {status.step}, {status.worker_count} workers, "
            condition = "; ".join([f"leader {leader}", *status.pause_reasons])
        if condition != logged_condition or time.monotonic() > log_time + STATE_LOG_INTERVAL_S:
            log_line(progress + condition)
            logged_condition, log_time = condition, time.monotonic()
