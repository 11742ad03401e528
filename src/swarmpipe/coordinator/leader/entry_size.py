"""Keeps each entry within the log's limit."""

from typing import TypeVar

from msgspec.structs import replace

from swarmpipe.protocol.encoding import encode
from swarmpipe.runlog import entries
from swarmpipe.storage.log import MAX_ENTRY_BYTES

T = TypeVar("T")


def find_size_rejection(entry: entries.Entry) -> str:
    if (byte_count := len(encode(entry))) <= MAX_ENTRY_BYTES:
        return ""
    return f"the command needs a log entry of {byte_count} bytes, above the limit of {MAX_ENTRY_BYTES}; split it"


def shorten_entry(entry: entries.Entry) -> entries.Entry:
    """Halve the items of an entry until it fits. Their senders repeat the items that the log lacks."""
    while find_size_rejection(entry):
        match entry:
            case entries.AuditsRecorded(audits=audits) if len(audits.checks) > 1 or len(audits.penalties) > 1:
                checks, penalties = _take_half(audits.checks), _take_half(audits.penalties)
                entry = replace(entry, audits=replace(audits, checks=checks, penalties=penalties))
            case entries.NodesFlagged(flags=[_, _, *_]) | entries.NodesConvicted(flags=[_, _, *_]):
                entry = replace(entry, flags=_take_half(entry.flags))
            case entries.NodesAdmitted(nodes=[_, _, *_]):
                entry = replace(entry, nodes=_take_half(entry.nodes))
            case _:
                break
    return entry


def _take_half(items: list[T]) -> list[T]:
    return items[: (len(items) + 1) // 2]
