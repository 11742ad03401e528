"""Answers the operator's and the volunteer's commands inside a coordinator."""

import asyncio
import itertools

from msgspec.structs import replace

from swarmpipe.config.changes import apply_changes
from swarmpipe.coordinator.leader.join_rules import find_directory_rejection
from swarmpipe.coordinator.process import Coordinator
from swarmpipe.dashboard.accounts import find_accounts
from swarmpipe.dashboard.status import AccountMatches, FindAccounts, GetStatus, RunStatus
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.mixture import check_batch_shape
from swarmpipe.operations.account_service import AccountService
from swarmpipe.operations.archive_service import ArchiveService
from swarmpipe.operations.messages import (
    ROSTER_INVITE_COUNT,
    CheckDataset,
    DatasetCheck,
    DescribeRun,
    GetProgress,
    GetRoster,
    GetSettings,
    InviteUsage,
    Roster,
    RunOffer,
    RunProgress,
    RunSettings,
)
from swarmpipe.operations.status_service import StatusService
from swarmpipe.operations.volunteer_service import VolunteerService
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.runlog.entries import KeysRetired
from swarmpipe.runlog.referees import list_referees
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.port_probe import probe_port
from swarmpipe.transport.endpoint import Connection

DIAL_BACK_TIMEOUT_S = 2.0
CATCH_UP_TIMEOUT_S = 3.0  # meanwhile the client asks the other coordinators
STALE_REASON = "this coordinator cannot read the log, so this status may be out of date"


class OperatorService:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator = coordinator
        self.status = StatusService(coordinator)
        coordinator.on_start.append(self._start)
        # Until the start, this raises the reason for which the coordinator waits.
        coordinator.on_listen.append(
            lambda endpoint: endpoint.register(GetStatus, lambda *_: self.status.create_status(), ["admin"])
        )

    async def fetch_status(self) -> RunStatus:
        """Serve the dashboard. Like an answer to GetStatus, a current status has every committed entry."""
        self.status.require_state()
        return self.status.get_cached_status("" if await self._catch_up() else STALE_REASON)

    async def find_accounts(self, query: str) -> AccountMatches:
        self.status.require_state()
        return await find_accounts(await self._read_state(), self._coordinator.stage_statuses, query)

    async def _start(self, coordinator: Coordinator) -> None:
        coordinator.endpoint.register(FindAccounts, lambda _, request: self.find_accounts(request.query), ["admin"])
        coordinator.endpoint.register(GetStatus, lambda *_: self._read_status(), ["admin"])
        coordinator.endpoint.register(GetRoster, self._get_roster, ["admin"])
        coordinator.endpoint.register(GetProgress, lambda *_: self._read_progress(), ["admin"])
        coordinator.endpoint.register(GetSettings, lambda *_: self._read_settings(), ["admin"])
        coordinator.endpoint.register(CheckDataset, lambda _, m: asyncio.to_thread(self._check_dataset, m), ["admin"])
        coordinator.endpoint.register(DescribeRun, self._describe_run, ["anonymous"])
        VolunteerService(coordinator, self._read_state)
        AccountService(coordinator, self._read_state)
        ArchiveService(coordinator)
        await self.status.run()

    async def _catch_up(self) -> bool:
        """Return whether the state now holds every committed entry. A frozen or isolated coordinator lacks some."""
        try:
            await asyncio.wait_for(self._coordinator.log.catch_up(), CATCH_UP_TIMEOUT_S)
        except (UnavailableError, OSError):  # TimeoutError is an OSError.
            return False
        return True

    async def _read_state(self) -> RunState:
        if not await self._catch_up():
            raise UnavailableError("this coordinator has no quorum, so its answer may be out of date")
        return self._coordinator.state

    async def _read_status(self) -> RunStatus:
        return self.status.create_status("" if await self._catch_up() else STALE_REASON)

    async def _read_progress(self) -> RunProgress:
        state = await self._read_state()
        referees = self.status.list_silent_referees() if state.phase == "settling" or state.rollback else []
        silences = [f"the referee at {contact.host}:{contact.port} does not answer" for contact in referees]
        return RunProgress(
            state.step,
            state.phase,
            state.is_paused,
            state.rollback is not None,
            state.rollbacks,
            state.base_learning_rate,
            self._coordinator.get_pause_reasons() + silences,
            [(point.step, point.loss) for point in state.progress.losses],
        )

    async def _read_settings(self) -> RunSettings:
        state = await self._read_state()
        values = state.pending_values | {
            "learning_rate": state.file_learning_rate or state.config.optimizer.learning_rate
        }
        return RunSettings(
            apply_changes(state.config, values),
            state.base_learning_rate,
            state.data_phases[-1].datasets,
            list_referees(self._coordinator.lab.description, state),
        )

    def _check_dataset(self, request: CheckDataset) -> DatasetCheck:
        mixture = self._coordinator.mixture
        first = mixture.first
        try:
            if request.location:
                mixture.check_addition(dataset := Dataset.open(request.location))
                check_batch_shape(dataset, request.config)
                record = mixture.keyring.create_record(request.location, dataset.digest, 0.0)
                return DatasetCheck(dataset.digest, sealed_location=record.sealed_location)
            first.count_batches(request.config)
            first.read_heldout(request.config, "scoring", 1)  # probes have the shape of a batch
        except UserError as error:
            return DatasetCheck(rejection=str(error))
        return DatasetCheck(first.digest)

    async def _get_roster(self, connection: Connection, request: GetRoster) -> Roster:
        await self._read_state()
        state, invites = self._coordinator.state, []
        for invite_id in itertools.islice(
            state.invites, request.first_index, request.first_index + ROSTER_INVITE_COUNT
        ):
            invite = state.invites.read_value(invite_id)
            invite = replace(invite, account=state.accounts.resolve_name(invite.account))
            node_count, is_revoked = len(state.list_active_ids(invite.account)), invite_id in state.revoked_invite_ids
            is_replaced, is_outdated = invite_id in state.replaced_invite_ids, invite_id in state.outdated_invite_ids
            invites.append(InviteUsage(invite, node_count, is_revoked, is_replaced, is_outdated))
        node_id, retirement = request.node_id, None
        if generation := state.key_generations.get(node_id):
            retirement = KeysRetired(node_id, generation, state.kept_keys[node_id])
        return Roster(invites, state.flags.get(node_id), state.supervisor_hosts, retirement, state.max_key_generation)

    async def _describe_run(self, connection: Connection, request: DescribeRun) -> RunOffer:
        state, invite_id = await self._read_state(), hash_bytes(request.token)
        if (invite := state.invites.get(invite_id)) is None:
            return RunOffer(rejection="the invite is unknown; ask the operator for a new one")
        if invite.invite_id in state.revoked_invite_ids:
            return RunOffer(rejection="the invite was revoked; ask the operator for a new one")
        if rejection := "" if request.is_admitted else state.get_invite_rejection(invite_id):
            return RunOffer(rejection=rejection)
        if rejection := "" if invite.is_trusted or request.is_admitted else state.get_account_rejection(invite.account):
            return RunOffer(rejection=rejection)
        if state.has_training_ended:
            return RunOffer(rejection=f"training ended at step {state.step}")
        if request.join_request and (rejection := find_directory_rejection(state, invite, request.join_request)):
            return RunOffer(rejection=rejection)
        return RunOffer(
            config=state.config,
            account=state.accounts.resolve_name(invite.account),
            free_node_count=max(0, invite.max_node_count - len(state.list_active_ids(invite.account))),
            relays=self._coordinator.lab.description.relays,
            is_port_open=request.probe_port > 0
            and await probe_port(connection.remote_host, request.probe_port, DIAL_BACK_TIMEOUT_S),
        )
