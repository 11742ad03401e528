"""Decodes entries and stage records of the current format. Only `admin upgrade` reads earlier ones."""

import contextlib

from swarmpipe.protocol.encoding import FormatHeader, decode
from swarmpipe.runlog.entries import LOG_FORMAT_VERSION, Entry, RunCreated, StageRecord
from swarmpipe.runtime.errors import ProtocolError, UserError
from swarmpipe.storage.files import require_format_version


def decode_entry(data: bytes) -> Entry:
    try:
        entry: Entry = decode(data, Entry)  # type: ignore[arg-type]
    except ProtocolError as error:
        with contextlib.suppress(ProtocolError):
            require_format_version("the log", decode(data, FormatHeader).format_version, LOG_FORMAT_VERSION)
        raise UserError(f"the log has an entry that this release cannot read ({error}); upgrade swarmpipe") from error
    if isinstance(entry, RunCreated):
        require_format_version("the log", entry.format_version, LOG_FORMAT_VERSION)
    return entry


def decode_record(data: bytes) -> StageRecord:
    return decode(data, StageRecord)
