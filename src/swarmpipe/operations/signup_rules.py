"""What the leader does with a signup. The caller has verified the visitor's identity. No I/O."""

from swarmpipe.config.lab import SignupSettings
from swarmpipe.operations.portal_messages import RequestInvite, SignupResult
from swarmpipe.protocol.account_names import clean_account_name, find_account_name_rejection
from swarmpipe.runlog.entries import InviteRecord, SignupRecorded
from swarmpipe.runlog.signups import SECONDS_PER_DAY, Signup, derive_account, get_day, hash_terms
from swarmpipe.runlog.state import RunState

MAX_DAILY_ENTRY_COUNT = 3  # of one identity
CLOSED_REASON = "This run accepts no further volunteers."


def decide_signup(
    state: RunState, settings: SignupSettings | None, request: RequestInvite, unix_time: float
) -> tuple[SignupResult, SignupRecorded | None]:
    """Return the reply, and the entry that must be committed before it."""
    if settings is None:
        return SignupResult(CLOSED_REASON), None
    if (request.identity.issuer, request.terms_digest) != (settings.issuer, hash_terms(settings.terms)):
        return SignupResult("The terms have just changed. Please sign up again."), None
    if request.public_name and find_account_name_rejection(request.public_name):
        return SignupResult("The public name must have 1 to 64 printable characters."), None
    account = derive_account(settings.issuer, request.identity.subject)
    previous = state.signups.get(account)
    if account in state.revoked_accounts:
        return SignupResult(f"The operator has revoked the invite of your account, {account}."), None
    if previous and previous.invite_id == request.invite_id:
        return SignupResult(account=account, is_returning=len(state.accounts.list_invite_ids(account)) > 1), None
    if state.has_training_ended and not (previous and previous.invite_id):  # Held credit still needs an invite.
        return SignupResult(CLOSED_REASON), None
    if rejection := state.get_account_rejection(account):
        return SignupResult(f"Your {rejection}."), None
    if previous and previous.invite_id and not request.has_lost_invite:
        remedy = 'If you have lost it, start again and select "I have lost my invite"'
        return SignupResult(f"You have signed up before, and your account {account} has an invite. {remedy}."), None
    if request.invite_id in state.invites:
        return SignupResult("This invite exists already. Please sign up again."), None

    queue = state.signup_queue.admit_signups(unix_time, settings.daily_limit, new_count=previous is None)
    index = previous.index if previous else queue.signup_count - 1
    position = max(0, index + 1 - queue.admitted_count)
    if position > settings.waiting_list_size and not previous:
        return SignupResult("Today's signups are used up, and the waiting list is full. Please try again later."), None
    day_count = -(-position // settings.daily_limit) if position and settings.daily_limit else None
    result = SignupResult(
        account=account,
        is_returning=bool(previous and previous.invite_id),
        waiting_position=position,
        admission_unix_time=day_count and (queue.day + day_count) * SECONDS_PER_DAY,
    )
    if position and previous:
        return result, None
    entry_count = previous.day_entry_count if previous and get_day(previous.unix_time) >= queue.day else 0
    if entry_count >= MAX_DAILY_ENTRY_COUNT:
        return SignupResult(f"You have signed up {entry_count} times today. Please try again tomorrow."), None
    invite = None if position else InviteRecord(request.invite_id, account, settings.max_nodes)
    signup = Signup(
        account,
        request.identity.subject,
        request.identity.email,
        index,
        request.terms_digest,
        unix_time,
        invite.invite_id if invite else b"",
        entry_count + 1,
    )
    public_name = clean_account_name(request.public_name)
    return result, SignupRecorded(signup, queue, invite, public_name, previous.invite_id if previous else b"")
