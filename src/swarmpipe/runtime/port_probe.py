"""Tests whether a TCP port accepts connections."""

import asyncio


async def probe_port(host: str, port: int, timeout_s: float) -> bool:
    """Connect, and send nothing."""
    try:
        async with asyncio.timeout(timeout_s):
            _, writer = await asyncio.open_connection(host, port)
    except OSError:
        return False
    writer.close()
    return True
