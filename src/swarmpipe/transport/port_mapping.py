"""Asks the home router, by UPnP, to forward the worker's port for as long as the worker runs."""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Mapping
from typing import Any

from async_upnp_client.aiohttp import AiohttpRequester
from async_upnp_client.client import UpnpService
from async_upnp_client.client_factory import UpnpFactory
from async_upnp_client.exceptions import UpnpActionError, UpnpError
from async_upnp_client.search import async_search

logger = logging.getLogger(__name__)

GATEWAY_TYPE = "urn:schemas-upnp-org:device:InternetGatewayDevice:1"  # version 2 answers this too
SEARCH_TIMEOUT_S = 1
REQUEST_TIMEOUT_S = 2
LEASE_S = 600  # bounds how long the port stays forwarded after a crash
PERMANENT_LEASE_ERROR_CODES = (402, 725)  # of routers that support no other lease
RENEWAL_INTERVAL_S = 60.0  # a router forgets its mappings when it restarts


async def map_port(local_host: str, port: int) -> UpnpService | None:
    """Forward the same public TCP port to local_host. Return the router's service, or None if no router agrees."""
    locations: set[str] = set()

    async def add_location(headers: Mapping[str, Any]) -> None:
        locations.add(headers.get("location", ""))

    try:
        await async_search(add_location, SEARCH_TIMEOUT_S, GATEWAY_TYPE, (local_host, 0))
    except (UpnpError, OSError) as error:
        logger.debug("cannot search for a UPnP router: %r", error)
    for location in sorted(locations):
        try:
            device = await UpnpFactory(AiohttpRequester(REQUEST_TIMEOUT_S), True).async_create_device(location)
            for service in device.all_services:
                if service.has_action("AddPortMapping"):
                    await _add_mapping(service, local_host, port)
                    return service
        except Exception as error:  # any device on the LAN may answer, with any description
            logger.info("the UPnP device at %s did not forward port %d: %r", location, port, error)
    return None


async def maintain_mapping(service: UpnpService, local_host: str, port: int) -> None:
    """Renew the mapping until cancelled, and then delete it."""
    try:
        while True:
            await asyncio.sleep(RENEWAL_INTERVAL_S)
            try:
                await _add_mapping(service, local_host, port)
            except (UpnpError, OSError) as error:
                logger.warning("the router did not renew the mapping of port %d: %r", port, error)
    finally:
        with contextlib.suppress(UpnpError, OSError):
            await service.async_call_action(
                "DeletePortMapping", NewRemoteHost="", NewExternalPort=port, NewProtocol="TCP"
            )


async def _add_mapping(service: UpnpService, local_host: str, port: int) -> None:
    request_mapping = functools.partial(
        service.async_call_action,
        "AddPortMapping",
        NewRemoteHost="",
        NewExternalPort=port,
        NewProtocol="TCP",
        NewInternalPort=port,
        NewInternalClient=local_host,
        NewEnabled=True,
        NewPortMappingDescription="swarmpipe",
    )
    try:
        await request_mapping(NewLeaseDuration=LEASE_S)
    except UpnpActionError as error:
        if error.error_code not in PERMANENT_LEASE_ERROR_CODES:
            raise
        await request_mapping(NewLeaseDuration=0)
