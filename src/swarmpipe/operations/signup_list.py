"""The operator's table of signups, which maps accounts to people."""

import datetime
from collections.abc import Iterator

import msgspec

from swarmpipe.reports.formats import escape_value
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.formatting import escape_text


class SignupRow(msgspec.Struct):
    account: str
    subject: str
    email: str
    state: str
    consent_time: str
    terms_hash: str
    public_name: str


def iterate_signups(state: RunState, unix_time: float, is_escaped: bool) -> Iterator[SignupRow]:
    """With is_escaped, a spreadsheet and a terminal take the visitors' values as text."""

    def escape(text: str) -> str:
        return escape_value(escape_text(text)) if is_escaped else text

    admitted_count = state.signup_queue.admit_signups(unix_time, state.signup_queue.daily_limit).admitted_count
    for signup in map(state.signups.read_value, state.signups):
        condition = "invited" if signup.invite_id else "admitted" if signup.index < admitted_count else "waiting"
        yield SignupRow(
            signup.account,
            escape(signup.subject),
            escape(signup.email),
            "revoked" if signup.account in state.revoked_accounts else condition,
            datetime.datetime.fromtimestamp(signup.unix_time, datetime.UTC).isoformat(timespec="seconds"),
            signup.terms_digest.hex(),
            escape(state.accounts.public_names.get(signup.account, "")),
        )
