"""The HTTP server of the dashboard, its JSON and the Prometheus metrics. It is read-only and unauthenticated."""

from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from importlib.resources import files

import msgspec
from aiohttp import web

from swarmpipe.dashboard.metrics import render_metrics
from swarmpipe.dashboard.status import RunStatus
from swarmpipe.runtime.errors import UnavailableError, UserError

_STATIC_FILES = {
    "/": ("index.html", "text/html"),
    "/dashboard.css": ("dashboard.css", "text/css"),
    "/dashboard.js": ("dashboard.js", "text/javascript"),
}
_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}


@asynccontextmanager
async def serve_dashboard(get_status: Callable[[], RunStatus], host: str, port: int) -> AsyncIterator[int]:
    """Serve until the context exits, and yield the bound port. get_status may raise UnavailableError."""
    application = web.Application()
    for path, (name, content_type) in _STATIC_FILES.items():
        content = files(__package__).joinpath(name).read_bytes()
        application.router.add_get(path, _create_handler(content.decode, content_type))
    application.router.add_get(
        "/status.json", _create_handler(lambda: msgspec.json.encode(get_status()).decode(), "application/json")
    )
    application.router.add_get("/metrics", _create_handler(lambda: render_metrics(get_status()), "text/plain"))
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=1.0)
    await runner.setup()
    try:
        try:
            await web.TCPSite(runner, host, port).start()
        except OSError as error:
            raise UserError(f"the dashboard cannot listen on {host}:{port} ({error}); set --dashboard") from error
        yield runner.addresses[0][1]
    finally:
        await runner.cleanup()


def _create_handler(render: Callable[[], str], content_type: str) -> Callable[[web.Request], Awaitable[web.Response]]:
    async def handle_request(_: web.Request) -> web.Response:
        try:
            return web.Response(text=render(), content_type=content_type, headers=_HEADERS)
        except UnavailableError as error:
            return web.Response(status=503, text=str(error), headers=_HEADERS)

    return handle_request
