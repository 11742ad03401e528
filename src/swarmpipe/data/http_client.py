"""Opens the files of a dataset's server, and sends it no request before the time of its Retry-After."""

import contextlib
import email.message
import email.utils
import http.client
import time
import urllib.error
import urllib.request
from datetime import UTC, datetime

HTTP_TIMEOUT_S = 30.0
MAX_RETRY_AFTER_S = 3600.0
MAX_ATTEMPT_COUNT = 4

_retry_times: dict[str, float] = {}  # by host and port; the datasets of a mix can share a server


def open_url(request: urllib.request.Request) -> http.client.HTTPResponse:
    """Wait for a Retry-After that ends within HTTP_TIMEOUT_S. During a longer one, raise OSError without a request."""
    deadline, attempt_count = time.monotonic() + HTTP_TIMEOUT_S, 0
    while True:
        while (delay_s := _retry_times.get(request.host, 0.0) - time.monotonic()) > 0:
            if time.monotonic() + delay_s > deadline:
                raise OSError(f"the server's Retry-After allows the next request in {delay_s:.0f} s")
            time.sleep(delay_s)
        try:
            response: http.client.HTTPResponse = urllib.request.urlopen(request, timeout=HTTP_TIMEOUT_S)
            return response
        except urllib.error.HTTPError as error:
            error.close()
            attempt_count += 1
            if (retry_after_s := _parse_retry_after(error.headers)) is not None:
                retry_time = time.monotonic() + min(retry_after_s, MAX_RETRY_AFTER_S)
                _retry_times[request.host] = max(retry_time, _retry_times.get(request.host, 0.0))
            if retry_after_s is None or attempt_count == MAX_ATTEMPT_COUNT:
                raise OSError(f"HTTP Error {error.code}: {http.client.responses.get(error.code, '')}") from None
        except (ValueError, http.client.InvalidURL):  # Like a server's own reason phrase, these can quote the URL.
            raise OSError("the URL or its redirection is invalid") from None
        except http.client.HTTPException as error:  # Its message quotes the response, which can echo the request.
            raise OSError(f"the server sent no valid HTTP response ({type(error).__name__})") from None


def _parse_retry_after(headers: email.message.Message) -> float | None:
    """Return seconds. A date counts from the server's own clock (RFC 9110, 10.2.3)."""
    value = headers.get("Retry-After", "").strip()
    with contextlib.suppress(ValueError):
        return max(0.0, float(value))
    with contextlib.suppress(ValueError):
        now = _parse_date(headers["Date"]) if "Date" in headers else datetime.now(UTC)
        return max(0.0, (_parse_date(value) - now).total_seconds())
    return None


def _parse_date(text: str) -> datetime:
    date = email.utils.parsedate_to_datetime(text)
    return date.replace(tzinfo=date.tzinfo or UTC)
