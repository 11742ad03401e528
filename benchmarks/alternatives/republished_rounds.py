"""The other answer to a verdict during a round: aggregators drop the dependent contributions and publish again.

The package logs such a verdict directly after the commit instead; journal/scheduled-saves.md compares the two.

python -m benchmarks.alternatives.republished_rounds scenarios/flags_during_saves.toml --output-directory DIR
"""

import argparse
import dataclasses
from pathlib import Path
from unittest import mock

from benchmarks.simulate import simulate_scenario
from swarmpipe.coordinator.leader.decisions import Leader
from swarmpipe.coordinator.supervisor import service
from swarmpipe.coordinator.supervisor.aggregators import TileAssignment
from swarmpipe.coordinator.supervisor.round import Round
from swarmpipe.coordinator.supervisor.stage import Supervisor
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.peer_messages import Contribute
from swarmpipe.protocol.work import ContributionStatement
from swarmpipe.runlog.entries import NodesFlagged
from swarmpipe.testbed.completion import report_run
from swarmpipe.testbed.scenario import Scenario, read_scenario
from swarmpipe.testbed.simulation.search import create_pool
from swarmpipe.worker.averaging import averager
from swarmpipe.worker.averaging.sender import TileSender

is_saving = Leader._is_saving
start_round = averager.Averager.start_round
handle_contribution = averager.Averager.handle_contribution


def is_verdict_deferred(leader: Leader, now: float) -> bool:
    """Only the first verdicts after a cutoff are logged at once, or cheaters could delay the save without bound."""
    return leader._verdict_time > leader._cutoff_time and is_saving(leader, now)


class RepublishingSupervisor(Supervisor):
    def handle_entry(self, entry, records) -> None:
        previous, state = self.round, self.stage.state
        super().handle_entry(entry, records)
        if not (isinstance(entry, NodesFlagged) and previous and previous.assignments and self.round is None):
            return
        replicas = [member for member in previous.replicas.values() if member.node_id in self.stage.members]
        admissions = {
            node_id: admission
            for node_id, admission in previous.admissions.items()
            if node_id in previous.replicas
            and not any(state.depends_on_flagged(update.header.dependencies) for update in admission.admitted)
        }
        has_work = any(admission.admitted for admission in admissions.values())
        assignments = self._custody.assign_tiles(replicas, self.audits.excluded_ids) if has_work else []

        def keep_owner(assignment: TileAssignment, earlier: TileAssignment) -> TileAssignment:
            """The earlier aggregator has the inputs. A tile without a state would otherwise go to any replica."""
            if assignment.parent_root or earlier.owner not in replicas:
                return assignment
            target = earlier.backup_target if earlier.backup_target in replicas else None
            return dataclasses.replace(assignment, owner=earlier.owner, backup_target=target)

        self.round = Round(self.stage, replicas, admissions, list(map(keep_owner, assignments, previous.assignments)))
        self.stage.emit("round_started", step=self.round.step, round_id=self.round.round_id)
        self.audits.on_round_started(self.round.round_id, self.round.admitted)


class DeduplicatingEndpoint:
    """Sends only the statement of a contribution whose payload its aggregator has received in this step."""

    def __init__(self, endpoint) -> None:
        self.received_payloads: dict[bytes, bytes] = {}  # by digest
        self.get_upload_rate = endpoint.get_upload_rate
        self._endpoint = endpoint
        self._delivered: set[tuple[int, bytes]] = set()  # aggregator id and digest

    async def call(self, contact, message, *arguments) -> None:
        if not isinstance(message, Contribute):
            return await self._endpoint.call(contact, message, *arguments)
        key = contact.node_id, hash_bytes(message.payload)
        payload = b"" if key in self._delivered else message.payload
        await self._endpoint.call(contact, Contribute(message.statement, payload), *arguments)
        return self._delivered.add(key)


def start_deduplicated_round(self, plan) -> None:
    if self.round is None or self.round.plan.step != plan.step:
        self.endpoint = DeduplicatingEndpoint(self.context.endpoint)
    with mock.patch.object(averager, "TileSender", lambda _, timeout_s: TileSender(self.endpoint, timeout_s)):
        start_round(self, plan)


async def handle_deduplicated_contribution(self, connection, message: Contribute) -> None:
    statement = message.statement.read(ContributionStatement)
    await self._wait_for_round(statement.round_id)
    payload = self.endpoint.received_payloads.setdefault(statement.payload_digest, message.payload)
    await handle_contribution(self, connection, Contribute(message.statement, payload))


def simulate_with_republication(scenario: Scenario, directory: Path) -> None:
    methods = {"start_round": start_deduplicated_round, "handle_contribution": handle_deduplicated_contribution}
    with (
        mock.patch.object(Leader, "_is_saving", is_verdict_deferred),
        mock.patch.object(service, "Supervisor", RepublishingSupervisor),
        mock.patch.multiple(averager.Averager, **methods),
    ):
        simulate_scenario(scenario, directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--output-directory", type=Path, required=True)
    arguments = parser.parse_args()
    with create_pool(1) as pool:
        pool.apply(simulate_with_republication, (read_scenario(arguments.scenario), arguments.output_directory))
    report_run(arguments.output_directory)


if __name__ == "__main__":
    main()
