"""Applies a scenario's links and its [emulation] table to simulated machines."""

import contextlib
import math
from collections.abc import Iterator
from typing import Any, cast
from unittest import mock

from greenlet import getcurrent

from swarmpipe.testbed.emulation import compute
from swarmpipe.testbed.emulation.link import EmulatedLink
from swarmpipe.testbed.plan import Plan
from swarmpipe.testbed.scenario import Scenario
from swarmpipe.testbed.shaper import LinkSettings
from swarmpipe.testbed.simulation.network import Interface
from swarmpipe.testbed.simulation.scheduler import Scheduler
from swarmpipe.testbed.simulation.uplink import SharedUplink, Uplink
from swarmpipe.transport.link import convert_mbps


class ThreadMeter:
    """Has the attributes of compute.CostMeter for each simulated thread."""

    def __getattr__(self, name: str) -> Any:
        return vars(getcurrent()).get(name, getattr(METER_DEFAULTS, name))

    def __setattr__(self, name: str, value: object) -> None:
        setattr(getcurrent(), name, value)


METER_DEFAULTS = compute.CostMeter


def create_interfaces(plan: Plan, scheduler: Scheduler) -> dict[str, Interface]:
    """Return each node's link by name. The nodes of one host share an address."""
    scenario, interfaces = plan.scenario, {}
    host_indices: dict[str, int] = {}
    for name, node in plan.nodes.items():
        host_index = host_indices.setdefault(node.host_id, len(host_indices) + 1)
        link = EmulatedLink(LinkSettings("", None, None, 0.0, is_lab=False), scenario) if scenario.emulation else None
        interfaces[name] = Interface(
            address=f"10.{host_index >> 8}.{host_index & 255}.1",
            uplink=SharedUplink(scheduler) if link else Uplink(scheduler),
            round_trip_s=node.rtt_ms / 1000 / scenario.time_scale,
            upload_rate=scenario.time_scale * (convert_mbps(node.upload_mbps) or math.inf),
            tensor_weight=link.tensor_weight if link else 1.0,
            link=link,
        )
    return interfaces


@contextlib.contextmanager
def share_cost_meter(scenario: Scenario) -> Iterator[None]:
    """A real process meters its operations once and for good. Here all share one meter, until the end."""
    classes = [value for value in vars(compute).values() if getattr(value, "__module__", "").startswith("swarmpipe.")]
    originals = [(cls, dict(vars(cls))) for cls in classes if isinstance(cls, type)]
    meter = ThreadMeter()
    compute._meter_operations(scenario, cast(compute.CostMeter, meter))
    try:
        with mock.patch.multiple(compute, CostMeter=lambda: meter, _meter_operations=lambda *arguments: None):
            yield
    finally:
        for cls, attributes in originals:
            for name, value in attributes.items():
                if vars(cls)[name] is not value:
                    setattr(cls, name, value)
