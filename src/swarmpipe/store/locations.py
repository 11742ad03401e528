"""Opens a store: for a lab process, or from a URL or a stopped directory."""

import contextlib
import tempfile
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path

from swarmpipe.protocol.contact import Contact
from swarmpipe.runtime.errors import UserError
from swarmpipe.store.base import Store
from swarmpipe.store.directory import OBJECTS_DIRECTORY_NAME, STORE_DIRECTORY_NAME, ObjectDirectory
from swarmpipe.store.majority import MajorityStore
from swarmpipe.store.members import LocalMember, RemoteMember
from swarmpipe.store.s3 import S3Store
from swarmpipe.transport.endpoint import Endpoint


def connect_store(url: str, endpoint: Endpoint, peers: Sequence[Contact], own: LocalMember | None = None) -> Store:
    """Return a coordinator's store: that at url, or else that of its own directory and those of its peers."""
    if url:
        return S3Store(url)
    return MajorityStore([*filter(None, [own]), *(RemoteMember(endpoint, contact) for contact in peers)])


def list_store_directories(path: Path) -> list[Path]:
    """path is a store's directory, or holds some: a coordinator's, a backup, a lab, or the output of `local`."""
    patterns = [f"{parent}{STORE_DIRECTORY_NAME}" for parent in ("", "coordinator*/", "lab/coordinator*/")]
    candidates = [path, *(match for pattern in patterns for match in sorted(path.glob(pattern)))]
    return [candidate for candidate in candidates if (candidate / OBJECTS_DIRECTORY_NAME).is_dir()]


@contextlib.asynccontextmanager
async def open_store(location: str | Path, *, writable: bool = False) -> AsyncIterator[Store]:
    """Open an s3:// URL, or all the store directories in a stopped directory. Reads use all, and so do writes.

    With writable, a directory that has none gets a new, complete one under STORE_DIRECTORY_NAME.
    """
    async with contextlib.AsyncExitStack() as stack:
        if "://" in str(location):
            store: Store = S3Store(str(location))
        elif paths := list_store_directories(Path(location)):
            directories = [ObjectDirectory(path) if writable else _open_for_reading(path, stack) for path in paths]
            store = MajorityStore([LocalMember(directory) for directory in directories], len(directories))
        elif writable:
            (directory := ObjectDirectory(Path(location, STORE_DIRECTORY_NAME))).set_complete(True)
            store = MajorityStore([LocalMember(directory)])
        else:
            raise UserError(f"{location} holds no store")
        stack.push_async_callback(store.close)
        yield store


def count_complete_directories(path: Path) -> int:
    """If this is a majority of the lab's coordinators, open_store(path) has every acknowledged object."""
    count = 0
    for store_path in list_store_directories(path):
        with contextlib.suppress(UserError), contextlib.closing(ObjectDirectory(store_path, read_only=True)) as opened:
            count += opened.is_complete
    return count


def select_current_directories(node_ids: Mapping[Path, int]) -> list[Path]:
    """Return the complete store directories that have each row that another has copied from their coordinator.

    node_ids has the coordinator of each directory. One that lacks such a row is an old image, or was replaced.
    """
    with contextlib.ExitStack() as stack:
        directories = []
        for path in node_ids:
            with contextlib.suppress(UserError):
                directories.append(stack.enter_context(contextlib.closing(ObjectDirectory(path, read_only=True))))
        return [
            directory.path
            for directory in directories
            if directory.is_complete
            and all(
                directory.contains_cursor(peer.get_cursor(node_ids[directory.path]))
                for peer in directories
                if peer is not directory
            )
        ]


def _open_for_reading(path: Path, stack: contextlib.AsyncExitStack) -> ObjectDirectory:
    """Without a readable index, the files are indexed in a temporary directory."""
    with contextlib.suppress(UserError):
        return ObjectDirectory(path, read_only=True)
    return ObjectDirectory(path, index_directory=Path(stack.enter_context(tempfile.TemporaryDirectory())))
