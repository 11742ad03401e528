"""The HTTP server of the dashboard, its JSON and the Prometheus metrics. It is read-only."""

import base64
import hmac
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from importlib.resources import files
from typing import Protocol

import msgspec
from aiohttp import web

from swarmpipe.config.lab import is_loopback
from swarmpipe.dashboard.metrics import render_metrics
from swarmpipe.dashboard.public import create_public_status
from swarmpipe.dashboard.status import AccountMatches, RunStatus
from swarmpipe.runtime.errors import UnavailableError, UserError

MAX_QUERY_LENGTH = 256
MAX_BODY_BYTES = 8192
USER_NAME = "admin"
PASSWORD_FILE_NAME = "dashboard-password"

_STATIC_FILES = {
    "/": ("index.html", "text/html"),
    "/dashboard.css": ("dashboard.css", "text/css"),
    **{
        f"/{name}.js": (f"{name}.js", "text/javascript")
        for name in ("dashboard", "elements", "charts", "accounts", "stages", "about")
    },
}
_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "same-origin",
    "Cache-Control": "no-cache",
}

Handler = Callable[[web.Request], Awaitable[web.Response]]
StreamHandler = Callable[[web.Request], Awaitable[web.StreamResponse]]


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
    async def check_access(request: web.Request, handler: StreamHandler) -> web.StreamResponse:
        if is_local and not is_loopback(request.url.host or ""):  # a web page can rebind its own name to loopback
            return web.Response(status=403, text="the Host header must be localhost or a loopback address")
        if needs_login and request.path != "/metrics" and not is_authorized(request):
            text = f"log in as {USER_NAME}, with the password in the coordinator's file {PASSWORD_FILE_NAME}"
            return web.Response(status=401, text=text, headers={"WWW-Authenticate": 'Basic realm="swarmpipe"'})
        return await handler(request)

    application = create_application(is_public)
    application.middlewares.insert(0, check_access)
    application.add_routes([web.get("/status.json", send_status)])
    if not is_public:
        application.add_routes([web.get("/accounts.json", send_accounts), web.get("/metrics", send_metrics)])
    async with serve_application(application, host, port, "--public-dashboard" if is_public else "--dashboard") as port:
        yield port


def create_application(is_public: bool = True) -> web.Application:
    """Return an application with the page's static files. It answers an UnavailableError with status 503."""

    @web.middleware
    async def complete_response(request: web.Request, handler: StreamHandler) -> web.StreamResponse:
        try:
            response = await handler(request)
        except UnavailableError as error:
            response = web.Response(status=503, text="no status is available" if is_public else str(error))
        response.headers.update({name: value for name, value in _HEADERS.items() if name not in response.headers})
        return response

    application = web.Application(middlewares=[complete_response], client_max_size=MAX_BODY_BYTES)
    application.add_routes(web.get(path, _create_file_handler(*file)) for path, file in _STATIC_FILES.items())
    return application


@asynccontextmanager
async def serve_application(application: web.Application, host: str, port: int, option: str) -> AsyncIterator[int]:
    """Yield the bound port. option is the one of the command that sets the address."""
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=1.0)
    await runner.setup()
    try:
        try:
            await web.TCPSite(runner, host, port).start()
        except OSError as error:
            raise UserError(f"the dashboard cannot listen on {host}:{port} ({error}); set {option}") from error
        yield runner.addresses[0][1]
    finally:
        await runner.cleanup()


def _create_json_response(value: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), content_type="application/json")


def _create_file_handler(name: str, content_type: str) -> Handler:
    text = files(__package__).joinpath(name).read_text("utf-8")

    async def send_file(_: web.Request) -> web.Response:
        return web.Response(text=text, content_type=content_type)

    return send_file
