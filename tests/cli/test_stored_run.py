"""Export and backup of a stopped lab whose disks are damaged."""

import contextlib

import pytest
from safetensors.numpy import load_file

from tests.cli.commands import get_error, run_command
from tests.cli.stored_lab import StoredLab


@pytest.fixture
def lab(tmp_path, dataset):
    with contextlib.ExitStack() as stack:
        (lab := StoredLab(tmp_path, dataset, stack, coordinator_count=3)).save_work()
        lab.write_stores()
        yield lab


def corrupt_copies(directories):
    for directory in directories:
        (path,) = directory.glob("store/objects/steps/001/0000000001/*/*")
        path.write_bytes(b"\xff" + path.read_bytes()[1:])


def test_corrupt_copies_are_skipped(lab):
    corrupt_copies(lab.coordinators[:2])
    lab.back_up()
    for source in (lab.lab, lab.backup):
        run_command("export", source, "--output-directory", directory := lab.root / f"model-of-{source.name}")
        assert (load_file(directory / "model-00002-of-00002.safetensors")["lm_head.weight"] == 1).all()


def test_nothing_usable_is_written_without_an_intact_copy(lab):
    corrupt_copies(lab.coordinators)
    for command in (["export"], ["admin", "backup"]):
        assert "no intact copy" in get_error(*command, lab.lab, "--output-directory", lab.root / command[-1])
    assert not (lab.root / "export/config.json").exists()
    assert "has not finished" in get_error(*lab.get_restore_command("--yes"))
