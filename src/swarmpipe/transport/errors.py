"""Kinds of UnavailableError that a caller may want to distinguish."""

from swarmpipe.runtime.errors import UnavailableError, UserError

FULL_QUEUE_REASON = "the send queue is full"


class RefusedError(UnavailableError):
    """The peer is alive and answered the request with an error."""


class CallTimeoutError(UnavailableError):
    """No reply arrived within timeout_s. The peer may still have processed the request."""


class IncompatiblePeerError(UnavailableError, UserError):
    """The peer has another wire version or belongs to another run, so a retry cannot succeed."""
