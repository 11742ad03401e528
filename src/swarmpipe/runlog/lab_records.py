"""What a lab records about itself in its store, for a restore that has none of the lab's other files."""

import contextlib
from collections.abc import Mapping

import msgspec

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import decode, decode_json, encode, encode_json
from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.runlog.lab_directories import DESCRIPTION_FILE_NAME, LabDirectory, RunDescription
from swarmpipe.store.base import Store, require_object
from swarmpipe.transport.certificates import AUTHORITY_FILE

LAB_PREFIX = "labs/"
MISSING_PREFIX = "missing/"


class LabRecord(msgspec.Struct, frozen=True):
    files: dict[str, bytes]  # by name: the lab's description and its authority's certificate. Neither is secret.


async def put_lab_record(store: Store, lab: LabDirectory) -> None:
    if await store.get(_get_lab_key(lab.description)) is None:
        description = encode_json(lab.description.remove_credentials())
        await put_lab_files(store, {DESCRIPTION_FILE_NAME: description, AUTHORITY_FILE: lab.credentials.authority_pem})


async def put_lab_files(store: Store, files: Mapping[str, bytes]) -> None:
    """Write the record of the lab that the files of a backup's manifest describe, if they have all of it."""
    with contextlib.suppress(KeyError, msgspec.DecodeError):
        key = _get_lab_key(decode_json(files[DESCRIPTION_FILE_NAME], RunDescription))
        await store.put(key, encode(LabRecord({name: files[name] for name in (DESCRIPTION_FILE_NAME, AUTHORITY_FILE)})))


def _get_lab_key(description: RunDescription) -> str:
    return f"{LAB_PREFIX}{description.generation:015}"


async def fetch_lab_files(store: Store) -> dict[str, bytes]:
    """Return the files of the latest lab that has started on store, or on the store of which it is a copy."""
    keys = await store.list_keys(LAB_PREFIX)
    return decode(data, LabRecord).files if keys and (data := await store.get(keys[-1])) else {}


async def put_missing_position(store: Store, generation: int, position: LogPosition) -> None:
    """Record that the lab of generation has acknowledged position, which store lacks."""
    data = encode(position)
    await store.put(f"{MISSING_PREFIX}{generation:015}/{hash_bytes(data).hex()}", data)


async def fetch_missing_positions(store: Store, generation: int) -> list[LogPosition]:
    """store may have got some of them since, from a machine that was absent."""
    keys = await store.list_keys(f"{MISSING_PREFIX}{generation:015}/")
    return [decode(await require_object(store, key), LogPosition) for key in keys]
