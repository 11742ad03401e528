"""The interface of the store."""

from typing import Protocol

MAX_OBJECT_BYTES = 8 << 20  # One object fits in one request. Larger data is stored in parts.


class Store(Protocol):
    """Immutable objects under keys of the form "a/b/c". Every writer of a key writes the same bytes.

    No key is a directory of another. Only the return of put proves durability: get may find an unacknowledged object.

    Every method may raise UnavailableError, whose message says what the store waits for, and is safe to repeat.
    After that error or a cancellation, a put or a delete may still take effect.
    """

    async def put(self, key: str, data: bytes) -> None:
        """Return once the object is durable, so that every later get and list_keys finds it."""

    async def get(self, key: str) -> bytes | None:
        """Return the intact object, or None if the store proves that it has none."""

    async def list_keys(self, prefix: str, start_after: str = "") -> list[str]:
        """Return in ascending order the keys above start_after under prefix, which is empty or ends with "/"."""

    async def delete(self, key: str) -> None:
        """Remove the object, if it exists. Only a logged decision may cause this."""

    async def close(self) -> None: ...
