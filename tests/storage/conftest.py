import pytest

from tests.storage.support import start_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("etcd")) as cluster:
        yield cluster
