"""Runs the portal."""

from pathlib import Path

from aiohttp import web

from swarmpipe.dashboard.server import create_application, serve_application
from swarmpipe.operations.lab_processes import log_line, run_monitored_service
from swarmpipe.portal.lab_client import LabClient
from swarmpipe.portal.releases import ReleaseMirror
from swarmpipe.portal.signup_pages import SignupPages
from swarmpipe.runlog.lab_directories import Address, LabDirectory, format_address
from swarmpipe.runtime.tasks import TaskSet
from swarmpipe.store.gateway import GatewayStore
from swarmpipe.transport.endpoint import Endpoint


async def run_portal(directory: Path, address: Address, client_secret: str) -> None:
    lab = LabDirectory.open(directory, "portal")
    endpoint = Endpoint(lab.credentials)
    client = LabClient(lab, endpoint)

    async def send_status(_: web.Request) -> web.Response:
        return web.Response(body=client.get_view().status_json, content_type="application/json")

    async def send_description(_: web.Request) -> web.Response:
        return web.json_response(client.get_description())

    application = create_application()
    application.add_routes([web.get("/status.json", send_status), web.get("/about.json", send_description)])
    mirror = ReleaseMirror(GatewayStore(endpoint, lab.description.coordinators), directory / "releases", log_line)
    application.add_routes(SignupPages(client, client_secret, log_line, mirror.has_release).list_routes())
    application.add_routes([web.get("/releases/{name}", mirror.send_file)])
    tasks = TaskSet()
    try:
        async with serve_application(application, *address, "--listen") as port:
            log_line(f"public page at http://{format_address(address[0], port)}/")
            tasks.spawn_service(client.poll_view())
            tasks.spawn_service(mirror.poll_store())
            await run_monitored_service(tasks.run, lambda: client.error or mirror.error)
    finally:
        await endpoint.close()
