"""The HTTP server of `volunteer open`.

It listens on loopback. Every request for data needs a random token in a header, which another site can neither know
nor send. The token is in the fragment of the page's URL, so no cookie exposes it to the other ports of this host.
"""

import hmac
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import asynccontextmanager
from importlib.resources import files as get_package_files
from pathlib import Path
from typing import Any

import msgspec
from aiohttp import web
from msgspec.structs import asdict

from swarmpipe.operations.volunteer_messages import AccountAction, AccountSummary
from swarmpipe.protocol.session_messages import Label
from swarmpipe.protocol.work import Count
from swarmpipe.runtime.errors import ProtocolError, UnavailableError, UserError
from swarmpipe.volunteer.account import manage_account
from swarmpipe.volunteer.saved_caps import save_page_caps
from swarmpipe.volunteer.state_files import VolunteerFiles

HOST = "127.0.0.1"
_STATIC_FILES = {
    "/": ("page.html", "text/html"),
    "/page.css": ("page.css", "text/css"),
    "/page.js": ("page.js", "text/javascript"),
}
_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'",
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "same-origin",
    "Cache-Control": "no-store",
}

CapParser = Callable[[Mapping[str, object]], dict[str, object]]


class _PauseRequest(msgspec.Struct):
    is_paused: bool


class _AccountRequest(msgspec.Struct):
    removed_node_id: Count | None = None
    public_name: Label | None = None


def describe_summary(summary: AccountSummary) -> dict[str, Any]:
    """Messages are encoded as arrays, and the page needs the names of their fields."""
    machines = [asdict(row) | {"credit": asdict(row.credit)} for row in summary.machines]
    return asdict(summary) | {"machines": machines}


@asynccontextmanager
async def serve_page(directory: Path, port: int, parse_caps: CapParser) -> AsyncIterator[str]:
    """Serve until the context exits, and yield the page's URL."""
    files, token = VolunteerFiles(directory), secrets.token_urlsafe(24)
    files.is_running()  # refuses a directory without a worker

    async def send_file(request: web.Request) -> web.Response:
        name, content_type = _STATIC_FILES[request.path]
        return web.Response(body=get_package_files(__package__).joinpath(name).read_bytes(), content_type=content_type)

    async def send_worker(_: web.Request) -> web.Response:
        return web.json_response(files.describe_worker())

    async def set_pause(request: web.Request) -> web.Response:
        if msgspec.json.decode(await request.read(), type=_PauseRequest).is_paused:
            files.pause_request.touch()
        else:
            files.pause_request.unlink(missing_ok=True)
        return await send_worker(request)

    async def set_caps(request: web.Request) -> web.Response:
        save_page_caps(files, parse_caps(msgspec.json.decode(await request.read(), type=dict[str, Any])))
        return await send_worker(request)

    async def send_account(request: web.Request) -> web.Response:
        fields = msgspec.json.decode(await request.read(), type=_AccountRequest)
        action = AccountAction(fields.removed_node_id, fields.public_name)
        return web.json_response(describe_summary(await manage_account(directory, None, action)))

    @web.middleware
    async def guard_request(
        request: web.Request, handler: Callable[..., Awaitable[web.StreamResponse]]
    ) -> web.StreamResponse:
        own_origin = f"http://{request.host}"
        # A site can rebind its own name to loopback. An SSH tunnel may change the port.
        if (
            request.host.rpartition(":")[0] not in (HOST, "localhost")
            or request.headers.get("Origin", own_origin) != own_origin
        ):
            return web.Response(status=403, text="this page answers no other site")
        header = request.headers.get("Authorization", "").encode(errors="replace")
        if request.path not in _STATIC_FILES and not hmac.compare_digest(header, f"Bearer {token}".encode()):
            return web.Response(status=403, text="open the whole address that `swarmpipe volunteer open` has printed")
        try:
            response = await handler(request)
        except (UnavailableError, ProtocolError, OSError) as error:
            response = web.Response(status=503, text=str(error))
        except (UserError, msgspec.DecodeError) as error:
            response = web.Response(status=400, text=str(error))
        response.headers.update(_HEADERS)
        return response

    application = web.Application(middlewares=[guard_request])
    application.add_routes(web.get(path, send_file) for path in _STATIC_FILES)
    application.router.add_get("/worker", send_worker)
    for path, handler in {"/pause": set_pause, "/caps": set_caps, "/account": send_account}.items():
        application.router.add_post(path, handler)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=1.0)
    await runner.setup()
    try:
        try:
            await web.TCPSite(runner, HOST, port).start()
        except (OSError, OverflowError) as error:
            raise UserError(f"the page cannot listen on {HOST}:{port} ({error}); set another --port") from error
        yield f"http://{HOST}:{runner.addresses[0][1]}/#{token}"
    finally:
        await runner.cleanup()
