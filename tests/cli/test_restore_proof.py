"""`admin restore` is lossless, and reports a fence, only with proof from the latest lab's current store."""

import asyncio
import collections
import concurrent.futures
import contextlib
import dataclasses
import functools
import shutil
from unittest import mock

import msgspec
import pytest

from swarmpipe.operations import fencing, restore, store_copy, update
from swarmpipe.operations.run_file import load_run_file
from swarmpipe.operations.runs import locate_run
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.runlog import entries
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runlog.lab_records import put_lab_record, put_missing_position
from swarmpipe.runlog.stored_log import read_generation, write_marker
from swarmpipe.runtime.errors import ProtocolError, UnavailableError, UserError
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.store import locations
from swarmpipe.store.base import DamagedObjectError
from swarmpipe.store.original import mark_original
from swarmpipe.transport.certificates import CertificateAuthority
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.verification.evidence_keys import parse_verdict_key, put_verdict
from swarmpipe.worker import identity
from tests.cli.commands import capture_command, get_error, run_command
from tests.cli.stored_lab import StoredLab, read_state, use_store
from tests.cli.test_restore import add_backup_and_later_step, is_fenced
from tests.ledger.run_log import open_check
from tests.store.memory import MemoryStore

URL = "s3://bucket/run"
LATER_LAB = "A later lab"


class FaultyBucket(MemoryStore):
    def __init__(self):
        super().__init__()
        self.damaged_keys, self.failing_prefixes = set(), ()

    async def put(self, key, data):
        self.damaged_keys.discard(key)
        await super().put(key, data)

    async def get(self, key):
        if key in self.damaged_keys:
            raise DamagedObjectError(f"{key} is damaged")
        if key.startswith(self.failing_prefixes):
            raise UnavailableError("503 SlowDown")
        return await super().get(key)


@pytest.fixture
def buckets(monkeypatch):
    stores = collections.defaultdict(FaultyBucket)
    monkeypatch.setattr(locations, "S3Store", stores.__getitem__)
    monkeypatch.setattr(store_copy, "RETRY_TIMEOUT_S", 0)
    return stores


@pytest.fixture
def lab(tmp_path, dataset):
    with contextlib.ExitStack() as stack:
        yield add_backup_and_later_step(StoredLab(tmp_path, dataset, stack))


@pytest.fixture
def bucket_lab(lab, buckets):
    """lab.lab is a stopped lab with step 2 in URL, and lab.backup its backup."""
    set_store(lab, URL)
    run_command(*lab.get_restore_command(name="moved"))
    shutil.rmtree(lab.lab), shutil.rmtree(lab.backup), (lab.root / "moved").rename(lab.lab)
    run_event_loop(put_lab_record(buckets[URL], LabDirectory.open(lab.coordinators[0])))
    run_command("admin", "backup", lab.lab, "--output-directory", lab.backup)
    return lab


def set_store(lab, url):
    text = lab.path.read_text().replace(f'store = "{URL}"\n', "")
    lab.path.write_text(text.replace("[lab]\n", f'[lab]\nstore = "{url}"\n', 1))


def assert_lossy(lab, reason, *options, source=None, name="new", subject="The old lab"):
    command = lab.get_restore_command(*options, source=source, name=name)
    assert "needs --yes" in (error := get_error(*command)) and reason in error
    output, state = run_command(*command, "--yes"), read_state(lab.root / name)
    assert f"{subject} is not fenced" in output and "with every entry" not in output
    assert (f"The lab of {lab.lab} saves nothing more" in output) == (subject == LATER_LAB)
    assert state.backups.run_id != lab.state.backups.run_id and state.ledger.payouts.has_lost_history
    return state


def test_store_that_has_fenced_itself_shows_a_later_lab(lab):
    use_store(lab.coordinators[0], lambda store: write_marker(store, 1 << 45))
    assert assert_lossy(lab, "shows a later restore", subject=LATER_LAB).backups.generation > 1 << 45


def test_lab_that_returns_after_a_lossy_restore_of_its_backup_is_not_the_latest(lab):
    unreachable = lab.lab.rename(lab.root / "unreachable")
    run_command(*lab.get_restore_command("--yes", "--authority", unreachable, name="second"))
    shutil.rmtree(lab.root / "second"), unreachable.rename(lab.lab)
    assert assert_lossy(lab, f"restored to {lab.root / 'second'} since", subject=LATER_LAB).step == 2


def test_authority_of_a_later_lab_shows_that_lab_and_raises_the_generation(lab):
    predecessor = CertificateAuthority.load(lab.coordinators[0] / "authority")
    CertificateAuthority.create("later", predecessor, 1 << 45).save(lab.root / "later")
    assert (
        assert_lossy(
            lab, "shows a later restore", "--authority", lab.root / "later", subject=LATER_LAB
        ).backups.generation
        > 1 << 45
    )


def test_successor_with_a_lower_generation_fences_the_returning_lab(lab, monkeypatch):
    directory, store = LabDirectory.open(lab.coordinators[0]), MemoryStore()
    successor = CertificateAuthority.create("later", directory.load_authority(), 0)

    async def probe_authorities(*_):
        return {"host:1": successor.certificate_pem}

    monkeypatch.setattr(fencing, "probe_authorities", probe_authorities)
    monkeypatch.setattr(fencing, "SUCCESSOR_POLL_INTERVAL_S", None)  # A second poll fails the test.
    run_event_loop(fencing.watch_successors(directory, store, mock.Mock()))
    assert run_event_loop(read_generation(store)) == 1


def test_public_certificate_of_a_restore_that_never_starts_fences_nothing(lab):
    old = LabDirectory.open(lab.lab.rename(lab.root / "unreachable") / "coordinator-0")
    run_command(*lab.get_restore_command("--yes", "--authority", old.path))
    pem, store, endpoint = (lab.root / "new/admin/authority.pem").read_bytes(), MemoryStore(), mock.Mock()
    fencing._serve_announcements(old, store, endpoint)
    for signature in (b"", old.load_authority().sign_announcement()):
        with pytest.raises(ProtocolError, match="signature"):
            run_event_loop(endpoint.register.call_args.args[1](None, fencing.AnnounceAuthority(pem, signature)))
    assert run_event_loop(read_generation(store)) is None


@pytest.mark.parametrize("is_endorsed", [False, True])
def test_new_lab_at_other_addresses_fences_the_old_lab_when_it_returns(lab, is_endorsed):
    old = LabDirectory.open(lab.lab.rename(lab.root / "unreachable") / "coordinator-0")
    lab.path.write_text(lab.path.read_text().replace("127.0.0.1", "127.0.0.2"))
    run_command(*lab.get_restore_command("--yes", "--authority", old.path))
    new, store = LabDirectory.open(lab.root / "new/coordinator-0"), MemoryStore()
    assert new.description.former_coordinators == old.description.coordinators
    if not is_endorsed:  # The lab that answers at the old address is the new lab's successor.
        mark_original(new.path / "store")
        run_command(*lab.get_restore_command(source=lab.root / "new", name="third"))
        old = LabDirectory.open(lab.root / "third/coordinator-0")

    async def run_labs():
        watcher = asyncio.create_task(fencing.watch_successors(old, store, endpoint := Endpoint(old.credentials)))
        contact = Contact(1, "127.0.0.1", await endpoint.listen("127.0.0.1", 0))
        description = msgspec.structs.replace(new.description, former_coordinators=[contact])
        await fencing.announce_succession(dataclasses.replace(new, description=description))
        watcher.cancel()
        await endpoint.close()

    run_event_loop(run_labs())
    assert run_event_loop(read_generation(store)) == (1 if is_endorsed else None)


@pytest.mark.parametrize("is_put_back", [False, True])
def test_copy_of_a_lab_is_not_its_current_store(lab, is_put_back):
    image = shutil.copytree(lab.lab, lab.root / "image")
    lab.save_work()
    lab.write_stores()
    if is_put_back:
        shutil.rmtree(lab.lab), shutil.copytree(image, lab.lab)
    assert assert_lossy(lab, "is a copy", source=lab.backup if is_put_back else image).step == 2


def test_renamed_lab_is_still_its_current_store(lab):
    output = run_command(*lab.get_restore_command(source=lab.lab.rename(lab.root / "renamed")))
    assert "with every entry" in output and "The old lab is fenced" in output


def test_output_of_a_restore_on_which_no_lab_has_run_is_not_the_current_store(lab):
    run_command(*lab.get_restore_command(name="leftover"))
    assert_lossy(lab, "no coordinator of this release has run on it", source=lab.root / "leftover")


def test_store_that_is_older_than_the_backup_proves_no_fence(lab):
    lab.back_up()
    for path in sorted(lab.coordinators[0].glob("store/objects/log/*/*"))[-1:]:
        use_store(lab.coordinators[0], lambda store, path=path: store.delete(f"log/{path.parent.name}/{path.name}"))
    assert_lossy(lab, "does not continue the log")


@pytest.mark.parametrize("has_caught_up", [False, True])
def test_entry_that_a_coordinator_has_missed_makes_the_store_old_even_after_a_backup(lab, has_caught_up):
    lab.save_work()
    use_store(lab.coordinators[0], lambda store: put_missing_position(store, 0, lab.archive.read_position()))
    if has_caught_up:
        lab.write_stores()
        assert "step 3, with every entry" in run_command(*lab.get_restore_command())
    else:
        run_command("admin", "backup", lab.lab, "--output-directory", lab.backup)
        assert_lossy(lab, "a coordinator has found")


def test_refusal_of_a_loss_says_to_start_the_coordinators(lab):
    shutil.rmtree(lab.coordinators[0] / "store")
    assert "start most of its coordinators on their own machines" in get_error(*lab.get_restore_command())


@pytest.mark.parametrize("source_name", ["backup-a", "lab-a", "lab-a/admin"])
def test_lab_of_another_run_in_a_sibling_directory_is_not_touched(lab, dataset, source_name):
    own_lab = lab.lab.rename(lab.root / "lab-a")
    run_command("admin", "backup", own_lab, "--output-directory", lab.root / "backup-a")
    shutil.rmtree(own_lab / "coordinator-0/store")
    (lab.root / "other").mkdir()
    with contextlib.ExitStack() as stack:
        (other := StoredLab(lab.root / "other", dataset, stack)).write_stores()
    other.lab.rename(lab.lab if source_name != "lab-a/admin" else own_lab / "lab")
    _, output, _ = capture_command(*lab.get_restore_command("--yes", source=lab.root / source_name))
    assert "is fenced" not in output and "with every entry" not in output
    assert not is_fenced(next(lab.root.glob("**/lab/coordinator-0")))


@pytest.mark.parametrize("function_name", ["copy_objects", "write_lab", "check_generation"])
def test_only_one_of_two_overlapping_restores_succeeds(lab, monkeypatch, function_name):
    original, outputs = getattr(restore, function_name), []

    def run_other_restore(*arguments):
        monkeypatch.setattr(restore, function_name, original)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            request = restore.RestoreRequest(source=str(lab.lab), run_path=lab.path, output_directory=lab.root / "b")
            executor.submit(asyncio.run, restore.restore_run(request, outputs.append)).result()
        return original(*arguments)

    monkeypatch.setattr(restore, function_name, run_other_restore)
    assert "another restore has written" in get_error(*lab.get_restore_command())
    assert "with every entry" in outputs[0] and not (lab.root / "new").exists()
    mark_original(lab.root / "b/coordinator-0/store")
    assert f"with every entry of {lab.root / 'b'}" in run_command(*lab.get_restore_command())


def test_restore_that_is_killed_before_its_rename_is_repeated_without_loss(lab):
    run_command(*lab.get_restore_command())
    (staging_directory := lab.root / ".new.swarmpipe-partial").mkdir()
    (lab.root / "new").rename(staging_directory / "output")
    authority = shutil.move(lab.coordinators[0] / "authority", lab.root / "offline")
    assert "needs --yes. The latest lab's authority.key" in get_error(*lab.get_restore_command())
    assert "with every entry" in run_command(*lab.get_restore_command("--authority", authority))
    assert len(read_state(lab.root / "new").backups.grant_keys) == 2 and not staging_directory.exists()


def test_restore_that_is_repeated_with_the_authority_keeps_the_invites(lab):
    lab.append_entry(entries.InviteCreated(entries.InviteRecord(b"invite", "a", 1)))
    lab.write_stores()
    authority = shutil.move(lab.coordinators[0] / "authority", lab.root / "offline")
    assert "Every invite is revoked" in run_command(*lab.get_restore_command("--yes"))
    shutil.rmtree(lab.root / "new")
    assert "Every invite is revoked" not in run_command(*lab.get_restore_command("--yes", "--authority", authority))
    assert not read_state(lab.root / "new").revoked_invite_ids


def test_restore_of_a_log_whose_invites_are_revoked_promises_no_rejoin(lab):
    lab.append_entry(entries.InviteCreated(entries.InviteRecord(b"invite", "a", 1)))
    lab.write_stores()
    shutil.rmtree(lab.coordinators[0] / "authority")
    run_command(*lab.get_restore_command("--yes", name="keyless"))
    mark_original(lab.root / "keyless/coordinator-0/store")
    assert "Every invite is revoked" in run_command(*lab.get_restore_command(source=lab.root / "keyless"))


def test_lossy_restore_omits_the_verdicts_that_are_later_than_its_log(lab):
    entry_count = read_state(lab.backup).entry_count
    for node_id, count in ((100, entry_count), (104, entry_count + 1)):
        use_store(lab.backup, functools.partial(put_verdict, flag=entries.Flag(node_id, "", b"evidence", count)))
    run_command(*lab.get_restore_command("--outdated", "--yes"))
    keys = use_store(lab.root / "new", lambda store: store.list_keys("verdicts/"))
    assert [parse_verdict_key(key).node_id for key in keys] == [100]


def test_update_refuses_another_store(lab):
    description = LabDirectory.open(lab.coordinators[0]).description
    set_store(lab, URL)
    with pytest.raises(UserError, match="store cannot change"):
        update._check_addresses(description, load_run_file(lab.path), description.referees)


def test_worker_finds_a_restored_lab_at_an_address_that_its_invite_lacks(lab, monkeypatch):
    async def call_anonymously(host, *_):
        if host != "second":
            raise UnavailableError("refused")
        return None, CertificateAuthority.create("later", generation=5).certificate_pem

    directory, poll_counts = lab.lab / "admin", iter(range(6))
    known = identity.Identity(authority_fingerprint=b"", seed=b"", coordinators=[Contact(2, "second", 1)])
    (directory / identity.IDENTITY_FILE_NAME).write_bytes(msgspec.json.encode(known))
    monkeypatch.setattr(identity, "call_anonymously", call_anonymously)
    monkeypatch.setattr(identity, "MAX_BACKOFF_S", 0)
    invite = msgspec.defstruct("Invite", ["coordinators", "authority_fingerprint"])([Contact(1, "first", 1)], b"")
    settings = mock.Mock(directory=directory, invite=invite)
    run_event_loop(identity.wait_for_restore(settings, None, lambda: next(poll_counts) < 0))
    assert identity.read_identity(directory).min_rank[0] == 5


def test_restore_without_the_authority_reports_held_credit(lab):
    lab.record_checks(open_check(100, 2, step=2))
    lab.write_stores()
    shutil.rmtree(lab.coordinators[0] / "authority")
    output = run_command(*lab.get_restore_command("--yes"))
    assert "with every entry" in output and "swarmpipe admin compensate" in output


def test_restore_names_the_settings_of_the_run_file_that_the_log_lacks(lab, dataset):
    assert "admin update" not in get_error(*lab.get_restore_command("--outdated"))
    other_dataset = shutil.copytree(dataset, lab.root / "other-dataset")
    lab.path.write_text(
        lab.path.read_text() + f'\ntotal_steps = 77\n[[datasets]]\nlocation = "{other_dataset}"\nweight = 1'
    )
    for text in (
        get_error(*lab.get_restore_command("--outdated")),
        run_command(*lab.get_restore_command("--outdated", "--yes")),
    ):
        assert "total_steps=77" in text and "the mix" in text and "swarmpipe admin update" in text


def test_bucket_that_is_shorter_than_a_cache_of_the_log_is_not_the_latest(bucket_lab, buckets):
    with contextlib.closing(locate_run(URL).open_stored_archive()) as archive:
        archive.copy_file(bucket_lab.coordinators[0] / "archive.sqlite")
    del buckets[URL].objects[max(key for key in buckets[URL].objects if key.startswith("log/"))]
    set_store(bucket_lab, "s3://bucket/new")
    assert "a cache of its log has" in get_error(*bucket_lab.get_restore_command(source=bucket_lab.lab))


def test_bucket_names_its_lab(bucket_lab, monkeypatch):
    async def probe_authorities(contacts, pems):
        old_ports = {contact.port for contact in LabDirectory.open(bucket_lab.coordinators[0]).description.coordinators}
        return {"host:1": min(pems)} if pems and old_ports <= {contact.port for contact in contacts} else {}

    CertificateAuthority.create("other").save(foreign := bucket_lab.root / "foreign")
    command = bucket_lab.get_restore_command("--authority", source=URL)
    assert "holds no intact authority.key of this run" in get_error(*command, foreign)
    monkeypatch.setattr(restore, "probe_authorities", probe_authorities)
    assert "coordinator at host:1 runs" in get_error(*command, bucket_lab.coordinators[0])
    assert "with every entry" in run_command(*command, bucket_lab.coordinators[0], "--yes")


def test_bucket_of_an_earlier_release_proves_nothing_by_itself(bucket_lab, buckets):
    buckets[URL].objects = {key: data for key, data in buckets[URL].objects.items() if not key.startswith("labs/")}
    set_store(bucket_lab, "s3://bucket/new")
    error = get_error(*bucket_lab.get_restore_command("--authority", bucket_lab.coordinators[0], source=URL))
    assert "If it runs" in error and "no certificate to compare" in error and "nothing shows that the lab" in error
    assert "with every entry" in run_command(*bucket_lab.get_restore_command())


def test_copy_of_a_bucket_leads_to_the_bucket_that_the_lab_uses(bucket_lab, buckets):
    buckets["s3://bucket/copy"].objects = dict(buckets[URL].objects)
    command = bucket_lab.get_restore_command("--authority", bucket_lab.coordinators[0], source="s3://bucket/copy")
    assert f"with every entry of {URL}." in run_command(*command)


@pytest.mark.parametrize("prefix", ["steps/000/0000000002/", "steps/001/0000000000/", "records/", "log/"])
def test_restore_within_a_bucket_repairs_it_from_the_backup(bucket_lab, buckets, prefix):
    bucket = buckets[URL]
    bucket.damaged_keys.add(min(key for key in bucket.objects if key.startswith(prefix)))
    assert "with every entry" in run_command(*bucket_lab.get_restore_command())
    assert not bucket.damaged_keys


def test_yes_confirms_no_loss_that_a_failed_request_causes(bucket_lab, buckets):
    set_store(bucket_lab, "s3://bucket/new")
    buckets[URL].failing_prefixes = ("labs/",)
    for _ in range(2):
        assert "--yes confirms only" in (error := get_error(*bucket_lab.get_restore_command("--yes")))
        assert "SlowDown" in error
    assert_lossy(bucket_lab, "SlowDown")


def test_yes_confirms_no_loss_that_was_not_shown(lab):
    shutil.rmtree(lab.coordinators[0] / "authority")
    assert "is lost" not in get_error(*lab.get_restore_command())
    lab.lab.rename(unreachable := lab.root / "unreachable")
    assert "--yes confirms only" in get_error(*lab.get_restore_command("--yes"))
    unreachable.rename(lab.lab)
    assert "with every entry" in run_command(*lab.get_restore_command("--yes"))


def test_yes_confirms_no_greater_loss_than_was_shown(lab):
    use_store(lab.coordinators[0], lambda store: put_missing_position(store, 0, LogPosition(99)))
    assert "Everything after step 2" in get_error(*lab.get_restore_command())
    shutil.rmtree(lab.coordinators[0] / "store")
    assert "--yes confirms only" in get_error(*lab.get_restore_command("--yes"))


@pytest.mark.parametrize("is_damaged", [False, True])
def test_object_of_a_backup_is_left_out_only_if_damaged_and_with_a_report(lab, buckets, is_damaged):
    run_command("admin", "backup", lab.lab, "--output-directory", url := "s3://bucket/backup")
    shutil.rmtree(lab.lab)
    key, command = "steps/000/0000000000/", lab.get_restore_command("--yes", source=url)
    if is_damaged:
        buckets[url].damaged_keys.update(item for item in buckets[url].objects if item.startswith(key))
        assert f"the object {key}" in run_command(*command)
    else:
        buckets[url].failing_prefixes = (key,)
        assert "SlowDown" in get_error(*command) and not (lab.root / "new").exists()


def test_restore_asks_for_the_last_payout_after_a_lossy_restore_of_another_backup(lab):
    lab.back_up()
    other_backup = shutil.copytree(lab.backup, lab.root / "other-backup")
    unreachable = lab.lab.rename(lab.root / "unreachable")
    run_command(*lab.get_restore_command("--yes", source=other_backup, name="paying"))
    unreachable.rename(lab.lab)
    run_command(*lab.get_restore_command("--yes"))
    assert read_state(lab.root / "new/coordinator-0").ledger.payouts.has_lost_history
