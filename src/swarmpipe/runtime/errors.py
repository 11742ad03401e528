"""Exceptions, classified by origin."""


class UserError(Exception):
    """Invalid input or environment. The command prints the message without a traceback and exits non-zero."""


class ProtocolError(Exception):
    """A peer sent an invalid or unauthorized message. The message is rejected and the process continues."""


class UnavailableError(Exception):
    """A peer or the log timed out, disconnected or refused a request. It never proves misbehaviour."""
