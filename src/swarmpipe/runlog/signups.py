"""The accounts of visitors who signed up, and their waiting list. No I/O."""

import msgspec

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import encode

SECONDS_PER_DAY = 86_400


class Signup(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An identity's latest consent."""

    account: str
    subject: str  # at the issuer of the settings
    email: str  # "" unless the provider has verified it
    index: int  # in the order of first signups
    terms_digest: bytes
    unix_time: float
    invite_id: bytes  # the latest one; none while it waits
    day_entry_count: int  # of this identity, on the day of unix_time


class SignupQueue(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A signup is admitted once its index is below admitted_count, whether or not its visitor has returned."""

    signup_count: int = 0
    admitted_count: int = 0
    day: int = 0
    day_count: int = 0  # admitted on that day
    daily_limit: int = 0

    def admit_signups(self, unix_time: float, daily_limit: int, new_count: int = 0) -> "SignupQueue":
        """Return the queue at unix_time, with new_count further signups. Past days have the previous limit."""
        day, admitted_count, day_count = max(self.day, get_day(unix_time)), self.admitted_count, self.day_count
        if day > self.day:
            past_count = max(0, self.daily_limit - day_count) + self.daily_limit * (day - self.day - 1)
            admitted_count, day_count = min(self.signup_count, admitted_count + past_count), 0
        count = min(self.signup_count + new_count - admitted_count, max(0, daily_limit - day_count))
        return SignupQueue(self.signup_count + new_count, admitted_count + count, day, day_count + count, daily_limit)


def get_day(unix_time: float) -> int:
    return int(unix_time // SECONDS_PER_DAY)


def derive_account(issuer: str, subject: str) -> str:
    """The name follows from the identity alone, so neither a new login nor a restore gives it a second account."""
    return f"volunteer-{hash_bytes(encode((issuer.rstrip('/'), subject))).hex()[:16]}"


def hash_terms(terms: str) -> bytes:
    return hash_bytes(terms.encode())
