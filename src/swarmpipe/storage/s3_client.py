"""A client of an S3-compatible service, configured by environment variables alone."""

import ipaddress
import os
import re
from collections.abc import Mapping
from datetime import timedelta
from typing import Any
from urllib.parse import urlsplit

from swarmpipe.runtime.errors import UserError

CREDENTIAL_VARIABLES = ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")
CONFIG_VARIABLES = {
    "access_key_id": "AWS_ACCESS_KEY_ID",
    "secret_access_key": "AWS_SECRET_ACCESS_KEY",
    "session_token": "AWS_SESSION_TOKEN",
    "endpoint": "AWS_ENDPOINT_URL",
    "region": "AWS_REGION",
}
ENDPOINT_PATTERN = re.compile(
    r"https?://(?:[^/@\s]+@)?(?:[\w.-]+|\[[\da-f:.]+\])(?::(\d+))?(?:/[^\s<>`?#]*)?", re.I | re.A
)
CONNECT_TIMEOUT_S = 5.0
REQUEST_TIMEOUT_S = 30.0
BATCH_JOB_FACTOR = 4  # of the request's timeout and the retries, since no caller repeats the request


def create_s3_client(
    subject: str,
    bucket: str,
    prefix: str = "",
    environment: Mapping[str, str] = os.environ,
    is_batch_job: bool = False,
    transfer_timeout_s: float = 0.0,
) -> Any:
    """subject names the bucket in an error. transfer_timeout_s extends the timeout of each request."""
    from obstore import store  # Workers do not install it.

    if missing_names := [name for name in CREDENTIAL_VARIABLES if not environment.get(name)]:
        # Without explicit keys, obstore would ask the instance metadata service.
        raise UserError(f"{subject} needs the environment variable {' and '.join(missing_names)}")
    if not re.fullmatch(r"[\w.-]+", bucket, re.ASCII):
        raise UserError(f"{subject} has {bucket=}; expected letters, digits, '.', '_' and '-'")
    _check_variables(subject, environment)
    config: Any = {key: environment.get(name) for key, name in CONFIG_VARIABLES.items()}
    config["disable_bulk_delete"] = True  # Some services lack DeleteObjects, and each deletion here has one key.
    factor = BATCH_JOB_FACTOR if is_batch_job else 1
    return store.S3Store(
        bucket,
        prefix=prefix or None,
        config={name: value for name, value in config.items() if value},  # type: ignore[arg-type]
        client_options={
            "allow_http": urlsplit(config["endpoint"] or "").scheme == "http",
            "connect_timeout": timedelta(seconds=CONNECT_TIMEOUT_S),
            "timeout": timedelta(seconds=factor * REQUEST_TIMEOUT_S + transfer_timeout_s),
        },
        retry_config={"max_retries": 3 * factor, "retry_timeout": timedelta(seconds=factor * CONNECT_TIMEOUT_S)},
    )


def _check_variables(subject: str, environment: Mapping[str, str]) -> None:
    """obstore panics on a value that gives no valid URL or header. The errors omit the values, which may be secret."""
    for name in CONFIG_VARIABLES.values():
        if not environment.get(name, "").isprintable():
            raise UserError(f"{subject} cannot use {name}, which has a control character such as a carriage return")
    if not re.fullmatch(r"[\w.:-]*", environment.get("AWS_REGION", ""), re.ASCII):
        raise UserError(f"{subject} needs an AWS_REGION such as us-east-1, without spaces or quotes")
    endpoint = environment.get("AWS_ENDPOINT_URL")
    if endpoint and not _is_valid_endpoint(endpoint):
        raise UserError(f"{subject} needs an AWS_ENDPOINT_URL of the form https://HOST[:PORT] or http://HOST[:PORT]")


def _is_valid_endpoint(url: str) -> bool:
    if not (match := ENDPOINT_PATTERN.fullmatch(url)) or int(match[1] or 0) >= 1 << 16:
        return False
    try:
        if (host := urlsplit(url).hostname or "").rpartition(".")[2].isdecimal():
            ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


def describe_s3_error(error: Exception, environment: Mapping[str, str] = os.environ) -> str:
    """Omit credentials. Also omit durations and request ids, so that equal failures have equal messages."""
    text, _, source = str(error).partition("\n\nDebug source")
    if match := re.search(r"status code: ([^:]+):(?:.*<Code>(.*)</Code>\s*<Message>(.*)</Message>)?", text, re.DOTALL):
        text = ": ".join(filter(None, match.groups()))
    else:
        text = text.rpartition(" - ")[2]
        if match := re.search(r"InvalidCertificate\(\s*(\w+)", source):
            text += f": invalid certificate ({match[1]}); SSL_CERT_FILE can name a private authority"
        elif match := re.search(r'message: "([^"]*)"', source):  # of the operating system
            text += f": {match[1]}"
    for secret in filter(None, map(environment.get, ("AWS_SESSION_TOKEN", *reversed(CREDENTIAL_VARIABLES)))):
        text = text.replace(secret, "***")
    return text[:400]
