import pytest

from swarmpipe.model.gpu import driver
from tests.gpu.emulation import build_emulator, has_gpu


@pytest.fixture(scope="session")
def emulator_path():
    return build_emulator()


@pytest.fixture
def emulated_driver(monkeypatch, emulator_path):
    monkeypatch.setattr(driver, "LIBRARY_NAME", str(emulator_path))
    monkeypatch.setattr(driver, "KERNELS_PATH", emulator_path)  # Any file serves, so this needs no nvcc.


@pytest.fixture
def device(request):
    """The machine's GPU if it has one, and otherwise the emulator."""
    if not has_gpu():
        request.getfixturevalue("emulated_driver")
    yield (device := driver.Device("cuda"))
    device.close()
