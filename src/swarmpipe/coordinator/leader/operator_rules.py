"""Which of the operator's requests the leader refuses."""

from collections.abc import Container

from swarmpipe.config.changes import CHANGEABLE_KEYS, apply_changes
from swarmpipe.config.run import RunConfig
from swarmpipe.optimization.schedule import get_rate_factor
from swarmpipe.protocol.account_names import find_account_name_rejection
from swarmpipe.protocol.versions import WIRE_VERSION
from swarmpipe.runlog import entries
from swarmpipe.runlog.appeals import find_answer_rejection
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError

MAX_RATE_INCREASE = 2.0
MAX_RATE_DECREASE = 10.0


def find_operator_rejection(state: RunState, entry: entries.OperatorEntry, is_confirmed: bool) -> str:
    """Return why entry may not follow state, or ""."""
    match entry:
        case entries.FlagOverturned() if entry.node_id in state.convictions:
            return f"the flag of node {entry.node_id} takes effect with step {state.next_step}; overturn it after that"
        case entries.FlagOverturned():
            return "" if entry.node_id in state.flags else f"node {entry.node_id} is not flagged"
        case entries.CreditCompensated():
            return _find_compensation_rejection(state, entry)
        case entries.PayoutLogged():
            return state.ledger.payouts.find_rejection(entry.payout, entry.part_index)
        case entries.PeriodClosed():
            is_ordered = state.period_ends.clamp_step(entry.unix_time, entry.first_step) == entry.first_step
            return "" if is_ordered else "another export has just closed a period near this date; repeat this one"
        case entries.AppealAnswered():
            return find_answer_rejection(state.appeals, entry.node_id, entry.answer)
        case entries.InviteRevoked():
            return "" if entry.invite_id in state.invites else f"no invite has id {entry.invite_id.hex()}"
        case entries.AccountRevoked():
            is_known = state.accounts.list_invite_ids(entry.account) or entry.account in state.signups
            return "" if is_known else f"no invite has account={entry.account!r}; `swarmpipe invite list` shows them"
        case entries.FinishRequested():
            return f"{state.stop_reason}; wait for it, or cancel it with `admin rollback --cancel`" * bool(
                state.rollback
            )
        case entries.RollbackCancelled():
            return "" if state.rollback else "no rollback is in progress"
        case entries.KeyIssued():
            return (
                ""
                if entry.generation > state.max_key_generation
                else "another key was just issued; repeat this command"
            )
        case entries.KeysRetired():
            is_new = entry.generation > state.key_generations.get(entry.node_id, 0)
            is_accepted = is_new or entry.kept_key == state.kept_keys.get(entry.node_id)
            return "" if is_accepted else f"another command has retired the key that node {entry.node_id} runs with"
        case entries.InvitesImported():
            return _find_import_rejection(state, entry)
        case entries.PublicNameChanged():
            return find_account_name_rejection(entry.name) if entry.name else ""
        case entries.BenchmarksMeasured():
            return "" if 0 <= entry.step <= state.step else f"step {entry.step} is not saved"
        case entries.LabSettingsChanged():
            return ""
        case entries.InviteCreated() | entries.PayoutWritten():
            return ""
        case entries.BackupStarted() | entries.BackupAborted() | entries.BackupFinished():
            return ""
    if state.has_training_ended:
        return f"training ended at step {state.step}; start a new run from an export of it with initial_weights"
    if isinstance(entry, entries.RollbackRequested) and not 0 <= entry.step <= state.step:
        return f"step {entry.step} is not saved; the latest saved step is {state.step}"
    if isinstance(entry, entries.SettingsChanged):
        return _find_settings_rejection(state, entry, is_confirmed)
    if isinstance(entry, entries.LearningRateChanged):
        return find_rate_rejection(state, entry.learning_rate, is_confirmed)
    return ""


def find_conviction_rejection(convicted_ids: Container[int], entry: entries.CreditCompensated) -> str:
    for node_id in filter(convicted_ids.__contains__, entry.node_ids):
        return f"a referee has convicted node {node_id}, so nothing is recorded; repeat this command"
    return ""


def _find_compensation_rejection(state: RunState, entry: entries.CreditCompensated) -> str:
    """The command reads the balances earlier, so another command or an answer may have consumed their credit."""
    if not all(map(state.nodes.__contains__, entry.node_ids)):
        return "the entry names an unknown node"
    if rejection := find_conviction_rejection(state.convictions, entry):
        return rejection
    credit = sum(state.sum_compensable_credit(node_id, entry.includes_forfeited) for node_id in entry.node_ids)
    if credit == entry.credit:
        return ""
    return (
        f"the compensable credit has changed from {entry.credit:,} to {credit:,} since this command read the ledger, "
        "so it is not recorded; see `swarmpipe ledger unverified`"
    )


def _find_import_rejection(state: RunState, entry: entries.InvitesImported) -> str:
    """An import omits an account whose active invite has at least the row's limit, but it reads the invites earlier."""
    limits = {
        spelling: invite.max_node_count
        for invite in entry.invites
        for spelling in state.accounts.list_spellings(invite.account)
    }
    for invite in map(state.invites.read_value, state.invites if limits else ()):
        is_active = not (state.get_invite_rejection(invite.invite_id) or invite.invite_id in state.outdated_invite_ids)
        if is_active and invite.account in limits and invite.max_node_count >= limits[invite.account]:
            return f"another command has just invited account={invite.account!r}; repeat this one"
    return ""


def find_rate_rejection(
    state: RunState, learning_rate: float, is_confirmed: bool, max_decrease: float = MAX_RATE_DECREASE
) -> str:
    if not 0 < learning_rate <= 1:
        return f"learning_rate={learning_rate} must be above 0 and at most 1"
    current = state.base_learning_rate
    minimum, maximum = current / max_decrease, current * MAX_RATE_INCREASE
    if is_confirmed or minimum <= learning_rate <= maximum:
        return ""
    return (
        f"learning_rate={learning_rate:g} is {learning_rate / current:.3g} times the current {current:g}; "
        f"a rate outside {minimum:g} to {maximum:g} needs --yes"
    )


def _find_settings_rejection(state: RunState, entry: entries.SettingsChanged, is_confirmed: bool) -> str:
    if fixed_keys := sorted(entry.values.keys() - CHANGEABLE_KEYS):
        return f"{', '.join(fixed_keys)} cannot change during a run"
    try:
        config = apply_changes(state.config, state.pending_values | entry.values)
    except UserError as error:
        return str(error)
    if (version := config.membership.min_wire_version) > WIRE_VERSION:
        return f"min_wire_version={version} is above the leader's {WIRE_VERSION}; upgrade the lab first"
    if (config.verification.audit_rate > 0) != (state.config.verification.audit_rate > 0):
        return "audit_rate cannot change to or from 0, at which no credit is held in escrow"
    digests = [record.digest for record in state.data_phases[-1].datasets]
    if entry.datasets and [record.digest for record in entry.datasets[: len(digests)]] != digests:
        return "another command has changed the datasets; repeat this one"
    if "learning_rate" in entry.values and (
        rejection := find_rate_rejection(state, config.optimizer.learning_rate, is_confirmed, MAX_RATE_INCREASE)
    ):
        return rejection
    return "" if is_confirmed else _find_schedule_doubt(state, config)


def _find_schedule_doubt(state: RunState, config: RunConfig) -> str:
    step = state.next_step + 1 - state.skipped_step_count  # the first whose rate is not in the log yet
    if config.optimizer.total_steps != state.config.optimizer.total_steps and 0 < config.optimizer.total_steps < step:
        total_steps = config.optimizer.total_steps
        return f"{total_steps=} ends the run now, at step {state.next_step - 1}; that needs --yes"
    total_tokens = config.optimizer.total_tokens
    if total_tokens != state.config.optimizer.total_tokens and 0 < total_tokens <= state.token_count:
        return f"{total_tokens=:.0f} ends the run now, after {state.token_count:,.0f} tokens; that needs --yes"
    progress = step, state.training_s, state.token_count
    ratio = get_rate_factor(config, *progress) / get_rate_factor(state.config, *progress)
    if 1 / MAX_RATE_INCREASE <= ratio <= MAX_RATE_INCREASE:
        return ""
    return f"the new schedule makes the learning rate of step {step} jump by a factor of {ratio:.3g}; that needs --yes"
