"""A restore: a lab with new keys and a higher generation continues the log, and the old lab is fenced."""

import contextlib
import dataclasses
import os
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import AsyncExitStack
from dataclasses import dataclass
from pathlib import Path

from swarmpipe.data.dataset import Dataset
from swarmpipe.operations.fencing import probe_authorities
from swarmpipe.operations.provisioning import create_output_directory, get_next_key_generation, write_lab
from swarmpipe.operations.restore_sources import SOURCE_ERRORS, SourceSearch, Successor, find_files
from swarmpipe.operations.run_file import RunFile, load_run_file, read_toml
from swarmpipe.operations.store_copy import (
    SUCCESSOR_PREFIX,
    copy_log,
    copy_objects,
    describe_damage,
    fetch_manifest,
    find_missing_step,
)
from swarmpipe.operations.unlogged_dates import DATE_FILE_PATTERN
from swarmpipe.operations.update import find_changes
from swarmpipe.protocol.encoding import decode_json, encode
from swarmpipe.reports.statements import require_state
from swarmpipe.runlog.decoding import decode_entry
from swarmpipe.runlog.entries import PeriodClosed, RunCreated, RunRestored
from swarmpipe.runlog.lab_directories import AUTHORITY_DIRECTORY_NAME, LabDirectory
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.runlog.replica import update_archive
from swarmpipe.runlog.state import RunState
from swarmpipe.runlog.stored_log import (
    check_generation,
    create_entry_key,
    get_marker_key,
    read_generation,
    write_marker,
)
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import write_durably
from swarmpipe.store.base import Store
from swarmpipe.store.locations import open_store
from swarmpipe.transport.certificates import (
    AUTHORITY_FILE,
    AUTHORITY_KEY_FILE,
    CertificateAuthority,
    compute_fingerprint,
    list_fingerprints,
    read_rank,
)


@dataclass(frozen=True, kw_only=True)
class RestoreRequest:
    source: str
    run_path: Path
    output_directory: Path
    authority_directory: Path | None = None
    is_outdated: bool = False  # Continue source itself, although the lab's store has or may have later entries.
    is_confirmed: bool = False


async def restore_run(request: RestoreRequest, report: Callable[[str], None]) -> None:
    """The old lab is fenced only after every refusal and most of the copy, so a failure before that changes nothing."""
    with create_output_directory(request.output_directory) as directory:
        async with AsyncExitStack() as stack:
            lab_table, search = read_toml(request.run_path).get("lab"), SourceSearch(directory, stack)
            store_url = str(lab_table.get("store", "")) if isinstance(lab_table, dict) else ""
            await search.run(request.source, store_url, request.is_outdated)
            (node_directory := directory / "coordinator-0").mkdir(mode=0o700)  # The others copy its store.
            restore = _Restore(request, search, directory, report)
            await restore.run(await stack.enter_async_context(open_store(store_url or node_directory, writable=True)))


class _Restore:
    def __init__(
        self, request: RestoreRequest, search: SourceSearch, directory: Path, report: Callable[[str], None]
    ) -> None:
        self._request, self._search, self._directory, self._report = request, search, directory, report
        self._source, self._given, self._archive = search.source, search.given, search.archive
        self._old_stores = list(search.lab_stores.values())
        self._loss_reason = search.loss_reason
        self._doubts: list[str] = []  # Like a loss, these need a confirmation.
        self._fence_errors = [f"the store of {search.unreached_lab} cannot be reached"] * bool(search.unreached_lab)

    async def run(self, target: Store) -> None:
        archive, state = self._archive, require_state(self._archive)
        run_file, predecessor = _load_lab_file(self._request.run_path, state), self._find_predecessor(state)
        is_in_place = run_file.store.rstrip("/") == self._source.name.rstrip("/") and not self._loss_reason
        if not is_in_place:
            await _check_unused(target, run_file.store)
        await self._probe_old_labs()
        self._require_confirmation(state)

        if not is_in_place:  # A running lab goes on meanwhile, so the next pass copies the rest.
            await copy_objects(self._source.store, target, self._report)
        await self._complete_objects(target, is_in_place)
        generation = await self._fence_old_stores(state)
        self._require_confirmation(state)
        state = await self._complete_objects(target, is_in_place)

        self._write_lab(run_file, state, predecessor, generation)
        grant_key = LabDirectory.open(self._directory / "coordinator-0").load_secret().grant_signer.public_key
        entry = RunRestored(generation, grant_key, not self._loss_reason, revokes_invites=predecessor is None)
        entry_key = create_entry_key(generation, archive.read_position(), data := encode(entry)).format()
        archive.append_entries(state.entry_count, [data])
        await copy_log(archive, target, generation, state.entry_count if is_in_place else 0)
        await write_marker(target, generation)  # last, since it makes a new store look complete
        await check_generation(target, generation)
        successor = Successor(generation, os.fsencode(self._request.output_directory.resolve()), run_file.store)
        for old in self._old_stores:
            with contextlib.suppress(*SOURCE_ERRORS):
                await old.put_on_quorum(f"{SUCCESSOR_PREFIX}{generation:015}", encode(successor))
                if old is self._source and entry.is_complete:  # It hides an entry that the fence left unacknowledged.
                    await old.put_on_quorum(entry_key, data)
        apply_entry(state, entry)
        self._report_outcome(state, run_file, predecessor)

    def _find_predecessor(self, state: RunState) -> CertificateAuthority | None:
        """Return the latest authority of the run that can be found. It endorses the new one."""
        named, paths = self._request.authority_directory, [Path(location) for location in self._search.locations]
        directories = [named] if named else [path.parent if path.name == "admin" else path for path in paths]
        authority = max(
            _list_authorities(self._given.files.get(AUTHORITY_FILE), directories), key=_get_rank, default=None
        )
        if named and authority is None:
            raise UserError(f"--authority {named} holds no intact {AUTHORITY_KEY_FILE} of this run's lab")
        if authority is None or _get_rank(authority)[0] < state.backups.generation:
            volunteers = "the volunteers that it has invited" if authority else "all volunteers"
            self._doubts.append(
                f"The latest lab's {AUTHORITY_KEY_FILE} was not found, so {volunteers} need new invites and empty "
                "directories; --authority names a copy."
            )
        return authority

    async def _probe_old_labs(self) -> None:
        descriptions = filter(None, (source.description for source in (self._given, *self._old_stores)))
        contacts = list({contact for description in descriptions for contact in description.coordinators})
        if (pem := self._given.files.get(AUTHORITY_FILE)) and (addresses := await probe_authorities(contacts, pem)):
            self._doubts.append(f"This run's coordinator at {min(addresses)} runs; a restore ends its lab for good.")

    def _require_confirmation(self, state: RunState) -> None:
        doubts = [self._describe_loss(state)] * bool(self._loss_reason) + self._doubts
        if doubts and not self._request.is_confirmed:
            raise UserError(f"this restore needs --yes. {' '.join(doubts)}")

    def _describe_loss(self, state: RunState) -> str:
        return (
            f"Everything after step {state.step} (log entry {state.entry_count - 1}) is lost, because "
            f"{self._loss_reason}: later steps, credit, payouts, invites, revocations and flags."
        )

    async def _complete_objects(self, target: Store, is_in_place: bool) -> RunState:
        """Read the log to its end, and copy the missing objects. The backup replaces those that the store has lost."""
        await update_archive(self._archive, self._source.store, self._source.entry_count)
        state = require_state(self._archive)
        damaged_keys = [] if is_in_place else await copy_objects(self._source.store, target, self._report)
        if self._given is not self._source and (
            damaged_keys or await find_missing_step([target], self._archive, state)
        ):
            await copy_objects(self._given.store, target, self._report)
            damaged_keys = sorted(set(damaged_keys).difference(await target.list_keys("")))
        if reason := await find_missing_step([target], self._archive, state):
            advice = "use another backup" if self._given is self._source else "--outdated restores the backup alone"
            raise UserError(f"{describe_damage(damaged_keys) if damaged_keys else reason}; {advice}")
        if damaged_keys and not self._request.is_confirmed:
            raise UserError(
                f"{describe_damage(damaged_keys)}; the latest step is intact, so --yes continues without them"
            )
        return state

    async def _fence_old_stores(self, state: RunState) -> int:
        """Return the new generation. The clock orders it after the restores that no reachable store records."""
        known = [await read_generation(old.store) or 0 for old in self._old_stores]
        generation = max(1 + max([state.backups.generation, *known]), int(1000 * time.time()))
        for old in self._old_stores:
            try:
                await old.put_on_quorum(get_marker_key(generation), b"")
            except SOURCE_ERRORS as error:
                self._fence_errors.append(f"{old.name}: {error}")
                if old is self._source and not self._loss_reason:
                    self._loss_reason = f"the old lab cannot be fenced, and may go on ({error})"
                    self._doubts.append(
                        "To lose nothing, make its disks writable, kill its processes, and repeat this."
                    )
        return generation

    def _write_lab(
        self, run_file: RunFile, state: RunState, predecessor: CertificateAuthority | None, generation: int
    ) -> None:
        creation = decode_entry(self._archive.read_entries(0, 1)[0])
        assert isinstance(creation, RunCreated)
        key_generation = get_next_key_generation(state.max_key_generation)
        run_file = dataclasses.replace(run_file, config=creation.config)
        write_lab(run_file, self._directory, predecessor, key_generation, generation)
        for name, data in self._source.files.items():
            if Path(name).match(DATE_FILE_PATTERN) and decode_json(data, PeriodClosed).first_step <= state.step:
                for node_directory in self._directory.glob("coordinator-*"):
                    write_durably(node_directory / Path(name).name, [data])

    def _report_outcome(self, state: RunState, run_file: RunFile, predecessor: CertificateAuthority | None) -> None:
        if self._loss_reason:
            self._report(
                f"{self._describe_loss(state)} The run continues with the new id {state.backups.run_id}. Its next "
                "`swarmpipe ledger payout` needs --last-payout with the latest payout file, or with none."
            )
            if held_credit := state.accounts.credit.held:
                self._report(
                    f"Open audits hold {held_credit:,} credits. Workers may have deleted that evidence since, so pay "
                    "what stays held with `swarmpipe admin compensate`; `swarmpipe ledger unverified` lists it."
                )
        else:
            self._report(f"The new lab continues from step {state.step}, with every entry of {self._source.name}.")
        if self._fence_errors:
            self._report(
                f"The old lab is not fenced ({'; '.join(self._fence_errors)}). Stop its coordinators for good. One "
                "that returns stops saving only once the new lab answers at an address of the old one."
            )
        else:
            self._report("The old lab is fenced, and saves nothing more. Stop its processes.")
        description = self._source.description or self._given.description
        old_addresses = {(item.host, item.port) for item in description.coordinators} if description else None
        if predecessor is None:
            self._report("Every invite is revoked. Volunteers need new invites and empty directories.")
        elif old_addresses and old_addresses.isdisjoint(run_file.coordinators):
            self._report(
                "No coordinator has its old address, so volunteers need new invites. They keep their directories."
            )
        else:
            self._report("Invites and worker directories stay valid, and running workers rejoin by themselves.")


def _load_lab_file(path: Path, state: RunState) -> RunFile:
    """The file supplies the addresses, the store and the first dataset. The log decides every run key, and the mix."""
    run_file = load_run_file(path, state.config)
    find_changes(run_file, state.config, "backup")
    if Dataset.open(run_file.dataset).digest != state.dataset_digest:
        raise UserError(f"dataset={run_file.dataset} is not the one that the backed-up run trained on")
    return run_file


async def _check_unused(store: Store, url: str) -> None:
    """An interrupted restore leaves objects, but no marker."""
    if await read_generation(store) is not None or await fetch_manifest(store):
        raise UserError(f"[lab] store={url} holds a log that this restore does not continue; name an unused prefix")


def _get_rank(authority: CertificateAuthority) -> tuple[int, int]:
    return read_rank(authority.certificate_pem)


def _list_authorities(expected_pem: bytes | None, directories: Iterable[Path]) -> Iterator[CertificateAuthority]:
    """Yield those that have or succeed expected_pem. A lab's bucket alone does not name it, so any is accepted then."""
    for directory in directories:
        for name in (AUTHORITY_KEY_FILE, f"{AUTHORITY_DIRECTORY_NAME}/{AUTHORITY_KEY_FILE}"):
            for path in find_files(directory, name):
                with contextlib.suppress(UserError, ValueError):  # A key or a certificate is damaged.
                    authority = CertificateAuthority.load(path.parent)
                    fingerprints = list_fingerprints(authority.certificate_pem)
                    if expected_pem is None or compute_fingerprint(expected_pem) in fingerprints:
                        yield authority
