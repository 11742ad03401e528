"""The HTTP server of the dashboard, its JSON and the Prometheus metrics. It is read-only."""

import base64
import hmac
import ipaddress
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from importlib.resources import files
from typing import Protocol

import msgspec
from aiohttp import web

from swarmpipe.dashboard.metrics import render_metrics
from swarmpipe.dashboard.public import create_public_status
from swarmpipe.dashboard.status import AccountMatches, RunStatus
from swarmpipe.runtime.errors import UnavailableError, UserError

MAX_QUERY_LENGTH = 256
USER_NAME = "admin"
PASSWORD_FILE_NAME = "dashboard-password"

_STATIC_FILES = {
    "/": ("index.html", "text/html"),
    "/dashboard.css": ("dashboard.css", "text/css"),
    **{
        f"/{name}.js": (f"{name}.js", "text/javascript")
        for name in ("dashboard", "elements", "charts", "accounts", "stages")
    },
}
_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}

Handler = Callable[[web.Request], Awaitable[web.Response]]


class StatusSource(Protocol):
    """Both methods may raise UnavailableError."""

    async def fetch_status(self) -> RunStatus: ...

    async def find_accounts(self, query: str) -> AccountMatches: ...


@asynccontextmanager
async def serve_dashboard(
    source: StatusSource, host: str, port: int, is_public: bool = False, password: str = ""
) -> AsyncIterator[int]:
    """Serve until the context exits, and yield the bound port.

    Beyond loopback, the private pages need password. The metrics name no account, and need none.
    """
    is_local = not is_public and is_loopback(host)
    needs_login = not (is_public or is_local)
    expected_header = f"Basic {base64.b64encode(f'{USER_NAME}:{password}'.encode()).decode()}".encode()

    def is_authorized(request: web.Request) -> bool:
        header = request.headers.get("Authorization", "").encode(errors="replace")
        return bool(password) and hmac.compare_digest(header, expected_header)

    async def send_status(_: web.Request) -> web.Response:
        status = await source.fetch_status()
        return _create_json_response(create_public_status(status) if is_public else status)

    async def send_accounts(request: web.Request) -> web.Response:
        return _create_json_response(await source.find_accounts(request.query.get("query", "")[:MAX_QUERY_LENGTH]))

    async def send_metrics(_: web.Request) -> web.Response:
        return web.Response(text=render_metrics(await source.fetch_status()))

    @web.middleware
    async def complete_response(
        request: web.Request, handler: Callable[..., Awaitable[web.StreamResponse]]
    ) -> web.StreamResponse:
        if is_local and not is_loopback(request.url.host or ""):  # a web page can rebind its own name to loopback
            return web.Response(status=403, text="the Host header must be localhost or a loopback address")
        if needs_login and request.path != "/metrics" and not is_authorized(request):
            text = f"log in as {USER_NAME}, with the password in the coordinator's file {PASSWORD_FILE_NAME}"
            return web.Response(status=401, text=text, headers={"WWW-Authenticate": 'Basic realm="swarmpipe"'})
        try:
            response = await handler(request)
        except UnavailableError as error:
            response = web.Response(status=503, text="no status is available" if is_public else str(error))
        response.headers.update(_HEADERS)
        return response

    handlers: dict[str, Handler] = {path: _create_file_handler(*file) for path, file in _STATIC_FILES.items()}
    handlers["/status.json"] = send_status
    if not is_public:
        handlers |= {"/accounts.json": send_accounts, "/metrics": send_metrics}
    application = web.Application(middlewares=[complete_response])
    application.add_routes(web.get(path, handler) for path, handler in handlers.items())
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=1.0)
    await runner.setup()
    try:
        try:
            await web.TCPSite(runner, host, port).start()
        except OSError as error:
            option = "--public-dashboard" if is_public else "--dashboard"
            raise UserError(f"the dashboard cannot listen on {host}:{port} ({error}); set {option}") from error
        yield runner.addresses[0][1]
    finally:
        await runner.cleanup()


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _create_json_response(value: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), content_type="application/json")


def _create_file_handler(name: str, content_type: str) -> Handler:
    text = files(__package__).joinpath(name).read_text("utf-8")

    async def send_file(_: web.Request) -> web.Response:
        return web.Response(text=text, content_type=content_type)

    return send_file
