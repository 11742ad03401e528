"""A Store in the memory of one process."""


class MemoryStore:
    def __init__(self) -> None:
        self.objects: dict[str, bytes] = {}

    async def put(self, key: str, data: bytes) -> None:
        stored = self.objects.setdefault(key, data)
        assert stored == data, f"{key=} already has other content"

    async def get(self, key: str) -> bytes | None:
        return self.objects.get(key)

    async def get_byte_count(self, key: str) -> int | None:
        return len(self.objects[key]) if key in self.objects else None

    async def list_keys(self, prefix: str, start_after: str = "", limit: int | None = None) -> list[str]:
        return sorted(key for key in self.objects if key.startswith(prefix) and key > start_after)[:limit]

    async def delete(self, key: str) -> None:
        self.objects.pop(key, None)

    async def close(self) -> None:
        pass
