"""Applies the entries that decide who belongs to a run: workers, invites, signups and the lab's own nodes."""

from collections.abc import Sequence

import msgspec

from swarmpipe.protocol.account_names import canonicalize_account_name
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import InviteRecord
from swarmpipe.runlog.state import DEFAULT_MAX_BACKUP_AGE_S, PIN_STEPS, RunState


def reduce_workers(state: RunState, entry: entries.Entry) -> None:
    match entry:
        case entries.NodesAdmitted():
            for node in entry.nodes:
                state.nodes[node.node_id], state.node_ids[node.public_key] = node, node.node_id
                state.accounts.open_account(node.account).node_ids.append(node.node_id)
                state.admission_steps[node.node_id] = state.step
        case entries.NodeRemoved():
            state.removed_node_ids.add(entry.node_id)
        case entries.NodesDraining():
            continued = {n: step for n, step in state.drain_end_steps.items() if n in entry.node_ids}
            state.drain_end_steps = continued | {n: continued.get(n, entry.until_step) for n in entry.node_ids}
        case entries.NodesMoved():
            for node_id, stage_index in entry.stage_indices.items():
                state.drain_end_steps.pop(node_id, None)
                state.nodes[node_id] = msgspec.structs.replace(state.nodes[node_id], stage_index=stage_index)
        case entries.StepSaved():
            state.drain_end_steps = {n: step for n, step in state.drain_end_steps.items() if step >= entry.step}


def reduce_accounts(state: RunState, entry: entries.Entry) -> None:
    match entry:
        case entries.InviteCreated():
            _add_invites(state, [entry.invite])
        case entries.InvitesImported():
            _add_invites(state, entry.invites)
        case entries.InviteChanged():
            node = state.nodes[entry.node_id]
            invite_ids = {"invite_id": entry.invite_id, "first_invite_id": node.first_invite_id or node.invite_id}
            state.nodes[entry.node_id] = msgspec.structs.replace(node, **invite_ids)
        case entries.InviteRevoked():
            state.revoked_invite_ids.add(entry.invite_id)
            state.outdated_invite_ids.discard(entry.invite_id)
            invite = state.invites.get(entry.invite_id)
            if invite and state.accounts.list_invite_ids(invite.account)[-1:] == [entry.invite_id]:
                state.revoked_accounts.add(canonicalize_account_name(invite.account))
        case entries.AccountRevoked():
            state.revoked_invite_ids.update(revoked_ids := state.accounts.list_invite_ids(entry.account))
            state.outdated_invite_ids.difference_update(revoked_ids)
            state.revoked_accounts.add(canonicalize_account_name(entry.account))
        case entries.SignupRecorded():
            signup = entry.signup
            if not signup.email and (previous := state.signups.get(signup.account)):
                signup = msgspec.structs.replace(signup, email=previous.email)
            state.signups[signup.account], state.signup_queue = signup, entry.queue
            if entry.replaced_invite_id:
                state.replaced_invite_ids.add(entry.replaced_invite_id)
                state.outdated_invite_ids.discard(entry.replaced_invite_id)
            _add_invites(state, [entry.invite] if entry.invite else [])
            if entry.public_name:
                state.accounts.set_public_name(entry.signup.account, entry.public_name)
        case entries.PublicNameChanged():
            state.accounts.set_public_name(state.accounts.resolve_name(entry.account), entry.name)
        case entries.LabSettingsChanged():
            state.lab_settings, signup_settings = entry.settings, entry.settings.signup
            state.sealed_webhook = entry.sealed_webhook
            daily_limit = signup_settings.daily_limit if signup_settings else 0
            state.signup_queue = state.signup_queue.admit_signups(entry.unix_time, daily_limit)


def reduce_lab(state: RunState, entry: entries.Entry) -> None:
    backups = state.backups
    match entry:
        case entries.RolesAssigned():
            state.leader_index, state.supervisor_indices = entry.leader_index, entry.supervisor_indices
            state.supervisor_hosts = entry.supervisor_hosts
        case entries.KeyIssued():
            state.max_key_generation = max(state.max_key_generation, entry.generation)
        case entries.KeysRetired() if entry.generation > state.key_generations.get(entry.node_id, 0):
            state.key_generations[entry.node_id], state.kept_keys[entry.node_id] = entry.generation, entry.kept_key
            state.max_key_generation = max(state.max_key_generation, entry.generation)
        case entries.RefereeAdded():
            state.added_referees.append(entry.contact)
        case entries.RefereeRemoved():
            state.added_referees = [item for item in state.added_referees if item.node_id != entry.node_id]
            state.removed_referee_ids.add(entry.node_id)
        case entries.StateStored():
            state.stored_states = [*state.stored_states[-1:], (state.step, entry)]
        case entries.BackupStarted():
            pins = {key: end_step for key, end_step in backups.pin_end_steps.items() if state.step < end_step}
            backups.start_step = backups.start_step if entry.backup_id in pins else state.step
            backups.pin_end_steps = pins | {entry.backup_id: state.step + PIN_STEPS}
        case entries.BackupAborted() | entries.BackupExpired():
            backups.pin_end_steps.pop(entry.backup_id, None)
        case entries.BackupFinished():
            backups.pin_end_steps.pop(entry.backup_id, None)
            backups.latest = entry
            if entry.is_scheduled or entry.max_age_s != DEFAULT_MAX_BACKUP_AGE_S:
                backups.max_age_s = entry.max_age_s
        case entries.RunRestored():
            if not entry.is_complete:
                state.ledger.apply_loss(state.entry_count, entry.separates_holds)
                backups.lost_step = state.step
            elif entry.requires_last_payout:
                state.ledger.payouts.record_restore(state.entry_count, is_lossy=False)
            backups.add_lab(entry.grant_public_key, starts_history=not entry.is_complete)
            backups.generation, backups.pin_end_steps, state.removed_referee_ids = entry.generation, {}, set()
            state.leader_index, state.supervisor_indices, state.supervisor_hosts, state.added_referees = -1, [], [], []
            if entry.revokes_invites or entry.changes_addresses:
                state.outdated_invite_ids.update(key for key in state.invites if not state.get_invite_rejection(key))
            if entry.revokes_invites:
                state.revoked_invite_ids.update(state.invites)
                backups.min_node_id = state.next_node_id


def _add_invites(state: RunState, invites: Sequence[InviteRecord]) -> None:
    for invite in invites:
        state.invites[invite.invite_id] = invite
        key = canonicalize_account_name(invite.account)
        state.accounts.invite_ids.setdefault(key, []).append(invite.invite_id)
        state.revoked_accounts.discard(key)
        account = state.accounts.open_account(invite.account)
        account.max_node_count = max(account.max_node_count, invite.max_node_count)
