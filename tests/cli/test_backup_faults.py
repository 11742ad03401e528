"""A backup that exits 0 restores, whichever one object of its source or destination is lost or withheld."""

import asyncio
import collections
import contextlib
import json
import random
import re
import shutil

import obstore.store
import pytest
from safetensors.numpy import load_file

from swarmpipe.model.layout import create_layout
from swarmpipe.operations import backup, store_copy
from swarmpipe.operations.runs import locate_run
from swarmpipe.protocol.encoding import encode
from swarmpipe.replication.stored_steps import StepFile, get_stage_prefix
from swarmpipe.runlog import entries
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runlog.lab_records import put_lab_record
from swarmpipe.runlog.stored_log import put_entry
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.store import blobs, s3
from swarmpipe.store.majority import MajorityStore
from swarmpipe.store.releases import ReleaseIndex, get_build_key, get_index_key, put_index
from swarmpipe.verification.evidence_keys import get_evidence_name, get_weights_name
from tests.cli.commands import capture_command, get_error, run_command
from tests.cli.stored_lab import StoredLab, read_state, use_store

SEED = 0
FAULTS = ("flip", "delete", "truncate", "withhold")
BUCKET_URL = "s3://bucket/backup"


class DirectoryClient:
    """An S3 client whose objects are files."""

    def __init__(self, path):
        self._client = obstore.store.LocalStore(path, mkdir=True)

    def __getattr__(self, name):
        return getattr(self._client, name)

    async def get_async(self, key):
        try:
            return await self._client.get_async(key)
        except FileNotFoundError:
            raise FileNotFoundError("NoSuchKey") from None

    async def delete_async(self, key):
        with contextlib.suppress(FileNotFoundError):
            await self._client.delete_async(key)


@pytest.fixture
def lab(tmp_path, dataset, monkeypatch):
    """Each snapshot has three parts, and the bucket is a directory."""
    monkeypatch.setattr(s3, "create_s3_client", lambda _, *path, **__: DirectoryClient(tmp_path.joinpath(*path[:2])))
    monkeypatch.setattr(store_copy, "RETRY_TIMEOUT_S", 0.0)
    with contextlib.ExitStack() as stack:
        (lab := StoredLab(tmp_path, dataset, stack)).save_work()
        monkeypatch.setattr(blobs, "PART_BYTES", 4 * create_layout(lab.config, 0).parameter_count * 2 // 5)
        lab.write_stores()
        yield lab


def get_object_directory(lab, location):
    return lab.root / location.removeprefix("s3://") if "://" in str(location) else location / "store/objects"


def list_object_keys(directory):
    return sorted(str(path.relative_to(directory)) for path in directory.rglob("*") if path.is_file())


def withhold_object(patch, key, store_type, is_affected, failure_count=float("inf")):
    async def get(store, requested_key):
        nonlocal failure_count
        if requested_key == key and is_affected(store) and (failure_count := failure_count - 1) >= 0:
            raise UnavailableError("503 Slow Down")
        return await original(store, requested_key)

    original = store_type.get
    patch.setattr(store_type, "get", get)


def inject_fault(patch, lab, location, key, fault, generator):
    path = get_object_directory(lab, location) / key
    data = bytearray(path.read_bytes())
    if fault == "withhold" and "://" in str(location):
        withhold_object(patch, key, s3.S3Store, lambda store: store._url == location)
    elif fault == "withhold":
        withhold_object(patch, key, MajorityStore, lambda store: store._members[0].name == str(location / "store"))
    elif fault == "delete":
        path.unlink()
    else:
        data[index := generator.randrange(len(data))] ^= 1 << generator.randrange(8)
        path.write_bytes(data if fault == "flip" else data[:index])


def check_restore(lab, destination, expected_step, output=""):
    """Every step that output does not name as lost must have its weights."""
    shutil.rmtree(lab.lab)
    run_command(*lab.get_restore_command("--yes", source=destination))
    assert read_state(lab.root / "new").step == expected_step
    lost_steps = set(map(int, re.findall(r"of the retained steps (\d+)\.", output))) - {expected_step}
    for step in set(range(expected_step + 1)) - lost_steps:
        run_command("export", lab.root / "new/coordinator-0", "--step", step, "--output-directory", lab.root / "model")
        assert (load_file(lab.root / "model/model-00002-of-00002.safetensors")["lm_head.weight"] == step).all()
        shutil.rmtree(lab.root / "model")
    shutil.rmtree(lab.root / "new")


def classify_key(key):
    """Each part of each step is a class of its own."""
    return "/".join(key.split("/")[2::2]) if key.startswith("steps/") else key.partition("/")[0]


@pytest.mark.parametrize("form", ["directory", "bucket"])
@pytest.mark.parametrize("side", ["source", "destination"])
def test_backup_that_exits_0_restores_despite_any_one_fault(lab, monkeypatch, form, side):
    """The previous backup has step 1, and the source step 3. The seed selects a key and a fault for each class."""
    destination = BUCKET_URL if form == "bucket" else lab.backup
    run_command("admin", "backup", lab.lab, "--output-directory", destination)
    lab.save_work(), lab.save_work(), lab.write_stores()
    source = "s3://bucket/source" if form == "bucket" and side == "source" else lab.coordinators[0]
    if source != lab.coordinators[0]:
        run_command("admin", "backup", lab.lab, "--output-directory", source)
    paths = [path for path in (lab.lab, lab.backup, lab.root / "bucket") if path.exists()]
    images = {path: shutil.copytree(path, lab.root / "images" / path.name) for path in paths}
    location, classes = source if side == "source" else destination, collections.defaultdict(list)
    for key in list_object_keys(get_object_directory(lab, location)):
        classes[classify_key(key)].append(key)
    assert "0000000001/000002" in classes
    generator = random.Random(f"{form} {side} {SEED}")
    cases = [(name, fault) for name in classes for fault in generator.sample(FAULTS, 4 if name == "records" else 1)]
    for name, fault in cases:
        with monkeypatch.context() as patch:
            inject_fault(patch, lab, location, key := generator.choice(classes[name]), fault, generator)
            exit_status, output, errors = capture_command("admin", "backup", source, "--output-directory", destination)
        print(key, fault, exit_status, output, errors)
        if side == "destination" and fault != "withhold" and (name, fault) != ("backups", "delete"):
            assert exit_status == 0 and "Warning" not in output
        if fault == "withhold":
            assert "Warning" not in output and (exit_status == 0 or "503 Slow Down" in errors)
        if exit_status == 0 or (side, name, fault) != ("destination", "backups", "delete"):
            check_restore(lab, destination, 1 if exit_status else 3, output)
        for path, image in images.items():
            shutil.rmtree(path, ignore_errors=True)
            shutil.copytree(image, path)


def test_request_that_fails_for_a_while_is_repeated(lab, monkeypatch):
    monkeypatch.setattr(store_copy, "RETRY_TIMEOUT_S", 600.0)
    monkeypatch.setattr(store_copy, "RETRY_DELAY_S", 0.0)
    key = use_store(lab.coordinators[0], lambda store: store.list_keys("steps/"))[0]
    withhold_object(monkeypatch, key, MajorityStore, lambda _: True, failure_count=5)
    assert "Warning" not in lab.back_up()
    check_restore(lab, lab.backup, 1)


def test_consecutive_backups_verify_every_old_object(lab, monkeypatch):
    monkeypatch.setattr(backup, "MAX_UNSHARDED_OBJECT_COUNT", 0)
    lab.back_up()
    paths = list(lab.backup.glob("store/objects/steps/*/0000000000/*/*"))
    for path in paths:
        path.write_bytes(b"")
    counts = [lab.back_up().count("Repaired") for _ in range(backup.SHARD_COUNT)]
    assert max(counts) < sum(counts) == len(paths)
    check_restore(lab, lab.backup, 1)


def test_older_backup_never_replaces_a_later_one(lab, monkeypatch):
    async def put_manifest(*arguments):
        monkeypatch.setattr(backup, "put_manifest", original)
        await asyncio.to_thread(back_up_later_step)
        await original(*arguments)

    def back_up_later_step():
        lab.save_work(), lab.write_stores()
        assert backup.back_up_run(locate_run(str(lab.lab)), BUCKET_URL, print) == 2

    run_command(*(command := ("admin", "backup", lab.lab, "--output-directory", BUCKET_URL)))
    original = backup.put_manifest
    monkeypatch.setattr(backup, "put_manifest", put_manifest)
    assert "of later or other steps" in get_error(*command)
    check_restore(lab, BUCKET_URL, 2)


def test_commands_read_the_backup_before_an_interrupted_one(lab):
    lab.back_up()
    expected_ledger, position = run_command("ledger", "export", lab.backup), lab.archive.read_position()
    for _ in range(2):
        lab.append_entry(entries.ObjectsReleased([[(1, 1)]] * 2, []))
    first, second = lab.archive.read_entries(position.entry_count, 2)
    use_store(lab.backup, lambda store: put_entry(store, 0, position.add_entry(first), second))
    assert run_command("ledger", "export", lab.backup) == expected_ledger
    assert "step 1" in run_command("export", lab.backup, "--output-directory", lab.root / "model")
    assert "step 1" in run_command("admin", "backup", lab.backup, "--output-directory", lab.root / "copy")


def test_backup_without_its_last_entry_is_not_read_as_an_earlier_one(lab):
    run_command("admin", "backup", lab.lab, "--output-directory", BUCKET_URL)
    max(get_object_directory(lab, BUCKET_URL).glob("log/*/*")).unlink()
    assert "lacks entry" in get_error("ledger", "export", BUCKET_URL)


def test_backup_in_a_bucket_is_exported_and_copied(lab):
    run_command("admin", "backup", lab.lab, "--output-directory", BUCKET_URL)
    assert "step 1" in run_command("export", BUCKET_URL, "--output-directory", lab.root / "exported")
    run_command("admin", "backup", BUCKET_URL, "--output-directory", lab.backup)
    assert (lab.backup / "authority.pem").read_bytes() == (lab.lab / "admin/authority.pem").read_bytes()
    check_restore(lab, lab.backup, 1)


@pytest.mark.parametrize("destination", ["s3://bucket/run/backups", "s3://bucket/run/", "s3://bucket"])
def test_destination_that_overlaps_the_store_is_refused(lab, destination):
    path = lab.lab / "admin/run.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"store": "s3://bucket/run"}))
    assert "overlaps" in get_error("admin", "backup", lab.lab, "--output-directory", destination)
    run_command("admin", "backup", lab.lab, "--output-directory", "s3://bucket/run-backups")


def test_destination_inside_a_store_or_around_a_backup_is_refused(lab):
    inner_path = lab.coordinators[0] / "store/objects/backup"
    assert "overlaps" in get_error("admin", "backup", lab.lab, "--output-directory", inner_path)
    run_command("admin", "backup", lab.lab, "--output-directory", BUCKET_URL)
    assert "no manifest" in get_error("admin", "backup", lab.lab, "--output-directory", "s3://bucket")


@pytest.mark.parametrize("outer_url", [BUCKET_URL, "s3://bucket"])
def test_destination_inside_another_backup_is_refused(lab, outer_url):
    run_command("admin", "backup", lab.lab, "--output-directory", outer_url)
    assert "overlaps" in get_error("admin", "backup", lab.lab, "--output-directory", f"{outer_url}/old/weekly")
    assert "Warning" not in run_command("admin", "backup", lab.lab, "--output-directory", outer_url)


def test_destination_inside_the_store_of_another_backup_is_refused(lab):
    lab.back_up()
    assert "overlaps" in get_error("admin", "backup", lab.lab, "--output-directory", lab.backup / "store/objects/a")


def damage_manifest(patch, lab, location):
    (key,) = [key for key in list_object_keys(get_object_directory(lab, location)) if key.startswith("backups/")]
    inject_fault(patch, lab, location, key, "flip", random.Random(SEED))


@pytest.mark.parametrize("form", ["directory", "bucket"])
def test_backup_whose_manifest_is_damaged_is_restored_up_to_that_manifest(lab, monkeypatch, form):
    destination, node = BUCKET_URL if form == "bucket" else lab.backup, LabDirectory.open(lab.coordinators[0])
    use_store(node.path, lambda store: put_lab_record(store, node))
    run_command("admin", "backup", lab.lab, "--output-directory", destination)
    position = lab.archive.read_position()
    lab.save_work()  # An interrupted backup has copied one further entry.
    use_store(destination, lambda store: put_entry(store, 0, position, *lab.archive.read_entries(position[0], 1)))
    damage_manifest(monkeypatch, lab, destination)
    exit_status, _, errors = capture_command("admin", "backup", destination, "--output-directory", lab.root / "copy")
    assert exit_status == 0 and ("exported" in errors) == (form == "bucket")
    assert (lab.root / "copy/authority.pem").read_bytes() == node.credentials.authority_pem
    check_restore(lab, destination, 1)


def test_directory_whose_manifest_is_damaged_still_leads_to_its_lab(lab, monkeypatch):
    lab.back_up()
    lab.save_work(), lab.write_stores()
    damage_manifest(monkeypatch, lab, lab.backup)
    assert "continues from step 2" in run_command(*lab.get_restore_command())


def test_backup_names_absent_evidence_unless_the_log_has_released_it(lab):
    lab.flag_node(min(lab.state.nodes))
    assert f"has the file {get_evidence_name(bytes(32))}." in lab.back_up()
    lab.append_entry(entries.ObjectsReleased([[(0, 1)]] * 2, [get_evidence_name(bytes(32))]))
    assert "Warning" not in lab.back_up()


def test_backup_names_the_absent_builds_of_the_latest_release(lab):
    for serial, names in enumerate([["old"], ["absent", "present"]]):
        data = encode(ReleaseIndex(serial, "1.0", {}, names))
        use_store(lab.coordinators[0], lambda store, serial=serial, data=data: store.put(get_index_key(serial), data))
    use_store(lab.coordinators[0], lambda store: blobs.put_file(store, get_build_key("present"), iter([b"build"])))
    assert re.findall(r"has the file (\S+)\.", lab.back_up()) == [get_build_key("absent")]


def test_backup_names_an_absent_release_index_unless_it_has_a_copy(lab):
    def publish_release(serial):
        use_store(lab.coordinators[0], lambda store: put_index(store, ReleaseIndex(serial, "1.0", {}, [])))

    publish_release(1)
    assert "Warning" not in lab.back_up()
    publish_release(2)
    for serial in (1, 2):
        use_store(lab.coordinators[0], lambda store, serial=serial: store.delete(get_index_key(serial)))
    assert re.findall(r"has the object (\S+)\.", lab.back_up()) == [get_index_key(2)]


@pytest.mark.parametrize("weights_source", ["retained step", "own file", "none"])
def test_backup_names_the_absent_weights_of_evidence(lab, weights_source):
    lab.save_work()
    flag = entries.Flag(100, "forward mismatch", bytes(32), weight_steps=((1, 1), (0, 0)))
    lab.append_entry(entries.NodesFlagged([flag], 0.0))
    lab.write_stores()
    names = [get_evidence_name(flag.evidence_id), get_weights_name(flag.evidence_id)]
    for name in names[: 1 + (weights_source == "own file")]:
        use_store(lab.coordinators[0], lambda store, name=name: blobs.put_file(store, name, iter([b"data"])))
    if weights_source != "retained step":
        lab.append_entry(entries.ObjectsReleased([[(1, lab.state.step)]] * 2, []))
        for key in use_store(lab.coordinators[0], lambda store: store.list_keys(get_stage_prefix(0))):
            if StepFile.parse_name(blobs.get_file_name(key)).step == 0:
                use_store(lab.coordinators[0], lambda store, key=key: store.delete(key))
    assert re.findall(r"Warning: .* has (.*)\.", lab.back_up()) == [f"the file {names[1]}"] * (weights_source == "none")


def test_backup_with_a_damaged_record_of_an_earlier_restore_is_restored(lab, monkeypatch):
    lab.back_up()
    shutil.rmtree(lab.lab)
    run_command(*lab.get_restore_command("--yes", name="first"))
    (key,) = use_store(lab.backup, lambda store: store.list_keys(store_copy.SUCCESSOR_PREFIX))
    inject_fault(monkeypatch, lab, lab.backup, key, "flip", random.Random(SEED))
    assert "whose lab was not found" in get_error(*lab.get_restore_command())
    run_command(*lab.get_restore_command("--yes"))
    assert read_state(lab.root / "new").step == 1


def test_restore_with_the_authority_announces_that_it_ends_an_unfenced_lab(lab):
    lab.back_up()
    authority = shutil.copytree(lab.coordinators[0] / "authority", lab.root / "authority")
    shutil.rmtree(lab.lab)
    assert "ends the old one" in get_error(*lab.get_restore_command("--authority", authority))
    assert "ends the old one" not in get_error(*lab.get_restore_command())


def test_bucket_backup_of_a_lab_on_disks_exports_with_a_damaged_manifest(lab, monkeypatch):
    run_command("admin", "backup", lab.lab, "--output-directory", BUCKET_URL)
    damage_manifest(monkeypatch, lab, BUCKET_URL)
    exit_status, _, errors = capture_command("export", BUCKET_URL, "--output-directory", lab.root / "model")
    assert exit_status == 0, errors
