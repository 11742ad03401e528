import pytest

from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus


@pytest.fixture(scope="session")
def dataset(tmp_path_factory):
    directory = tmp_path_factory.mktemp("dataset")
    prepare_stdlib_corpus(directory)
    return directory
