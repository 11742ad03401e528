"""A mistake in a bucket's URL gives an error before any request."""

import pytest

from swarmpipe.data import remote_files
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.s3_client import create_s3_client
from tests.data.test_remote_inputs import ENVIRONMENT


@pytest.mark.parametrize("bucket", ["my bucket", ""])
def test_invalid_bucket_name_is_refused(bucket):
    with pytest.raises(UserError, match="bucket="):
        create_s3_client("the store", bucket, environment=ENVIRONMENT)


@pytest.mark.parametrize("host", ["127.0.0.1.5", "127.0.0.256"])
def test_endpoint_with_an_invalid_ipv4_address_is_refused(host):
    with pytest.raises(UserError, match="AWS_ENDPOINT_URL"):
        create_s3_client("the store", "bucket", environment=ENVIRONMENT | {"AWS_ENDPOINT_URL": f"http://{host}:9"})


def test_prefix_with_a_leading_slash_is_refused(monkeypatch):
    monkeypatch.setattr(remote_files, "_open_bucket", lambda _: pytest.fail("the bucket was opened"))
    with pytest.raises(UserError, match="two consecutive slashes"):
        remote_files.list_remote_files("s3://bucket//corpus")
