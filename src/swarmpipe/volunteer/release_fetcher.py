"""Downloads the files of a release, within the volunteer's monthly traffic cap."""

import urllib.error
import urllib.request
from collections.abc import Iterator
from http.client import HTTPException

from tuf.api.exceptions import DownloadError, DownloadHTTPError
from tuf.ngclient import FetcherInterface

from swarmpipe.runtime.clock import get_local_time
from swarmpipe.runtime.errors import UserError
from swarmpipe.transport.link import WireCounter
from swarmpipe.volunteer.limits import Limits
from swarmpipe.volunteer.saved_caps import read_saved_caps
from swarmpipe.volunteer.state_files import TrafficMeter, VolunteerFiles

SOCKET_TIMEOUT_S = 30.0
CHUNK_BYTES = 1 << 20
REQUEST_BYTES = 8_000  # an upper estimate of a TLS handshake and the HTTP headers


class ReleaseFetcher(FetcherInterface):
    """Unlike tuf's fetcher, it ignores Content-Encoding: the signed hashes are those of the stored bytes."""

    def __init__(self, files: VolunteerFiles) -> None:
        self._files = files

    def check_traffic(self, byte_count: int) -> None:
        """Raise UserError if a download of byte_count bytes would exceed the cap."""
        caps = read_saved_caps(self._files)
        if (cap_gb := caps.get("monthly_traffic_gb")) is not None:
            paths, billing_day = (self._files.traffic, self._files.update_traffic), caps.get("billing_day") or 1
            (counter := WireCounter()).count_transfer(byte_count)
            used_bytes = sum(TrafficMeter(path, billing_day).get_byte_count(get_local_time()) for path in paths)
            if Limits(monthly_traffic_bytes=1e9 * cap_gb).is_traffic_spent(used_bytes + counter.byte_count):
                raise UserError(
                    f"updates wait for the next month, since they would exceed --monthly-traffic-gb {cap_gb}"
                )

    def _fetch(self, url: str) -> Iterator[bytes]:
        self.check_traffic(REQUEST_BYTES)
        request = urllib.request.Request(url, headers={"User-Agent": "swarmpipe"})
        try:
            with urllib.request.urlopen(request, timeout=SOCKET_TIMEOUT_S) as response:
                self._count_traffic(REQUEST_BYTES)
                while chunk := response.read(CHUNK_BYTES):
                    self._count_traffic(len(chunk))
                    yield chunk
        except urllib.error.HTTPError as error:
            error.close()
            self._count_traffic(REQUEST_BYTES)
            raise DownloadHTTPError(f"{url} answers with status {error.code}", error.code) from error
        except (OSError, HTTPException) as error:
            raise DownloadError(str(getattr(error, "reason", error))) from error

    def _count_traffic(self, byte_count: int) -> None:
        (counter := WireCounter()).count_transfer(byte_count)
        self._files.create_directory()
        meter = TrafficMeter(self._files.update_traffic)
        meter.add_bytes(get_local_time(), counter.byte_count)
        meter.save()
