"""A restore: a lab with new keys and a higher generation continues the log, and the old lab is fenced.

It is lossless only if it reads and fences the store that the latest lab is proven to use.
"""

import contextlib
import dataclasses
import os
import secrets
import time
from collections.abc import Callable
from contextlib import AsyncExitStack
from dataclasses import dataclass
from pathlib import Path

from swarmpipe.data.dataset import Dataset
from swarmpipe.operations.fencing import probe_authorities
from swarmpipe.operations.provisioning import (
    create_output_directory,
    get_next_key_generation,
    get_staged_path,
    write_lab,
)
from swarmpipe.operations.restore_authority import find_predecessor
from swarmpipe.operations.restore_confirmation import Confirmation, ConsequenceKind
from swarmpipe.operations.restore_records import RestoreRecords, Successor, get_successor_key
from swarmpipe.operations.restore_search import SourceSearch
from swarmpipe.operations.restore_settings import describe_unapplied_settings
from swarmpipe.operations.restore_sources import SOURCE_ERRORS, Source, is_same_url
from swarmpipe.operations.run_file import load_run_file, read_toml
from swarmpipe.operations.store_check import TrackedStore, Verification, verify_store
from swarmpipe.operations.store_copy import copy_log, copy_objects, list_later_verdict_keys, list_manifests
from swarmpipe.operations.unlogged_dates import DATE_FILE_PATTERN
from swarmpipe.operations.update import find_changes
from swarmpipe.protocol.contact import PORTAL_ID, Contact
from swarmpipe.protocol.encoding import decode_json, encode
from swarmpipe.reports.statements import require_state
from swarmpipe.runlog.decoding import decode_entry
from swarmpipe.runlog.entries import PeriodClosed, RunCreated, RunRestored
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.runlog.replica import update_archive
from swarmpipe.runlog.state_format import RECORDS_KIND
from swarmpipe.runlog.stored_log import (
    check_generation,
    create_entry_key,
    get_marker_key,
    read_generation,
    write_marker,
)
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.tasks import map_concurrently
from swarmpipe.storage.files import write_durably
from swarmpipe.store.base import Store
from swarmpipe.store.locations import open_store
from swarmpipe.transport.certificates import read_rank

GENERATION_SPREAD = 1000  # of the random part, which gives concurrent restores different generations
MAX_LISTED_LOSS_COUNT = 5


@dataclass(frozen=True, kw_only=True)
class RestoreRequest:
    source: str
    run_path: Path
    output_directory: Path
    authority_directory: Path | None = None
    is_outdated: bool = False  # Continue source itself, although the lab's store has or may have later entries.
    is_confirmed: bool = False


async def restore_run(request: RestoreRequest, report: Callable[[str], None]) -> None:
    """The old lab is fenced only after most refusals and most of the copy, so a failure before that changes nothing."""
    unpublished_generation = _read_staged_generation(get_staged_path(request.output_directory))
    with create_output_directory(request.output_directory) as directory:
        async with AsyncExitStack() as stack:
            lab_table, search = read_toml(request.run_path).get("lab"), SourceSearch(directory, stack)
            store_url = str(lab_table.get("store", "")) if isinstance(lab_table, dict) else ""
            await search.run(request.source, store_url, request.is_outdated, unpublished_generation)
            (node_directory := directory / "coordinator-0").mkdir(mode=0o700)  # The others copy its store.
            target = await stack.enter_async_context(open_store(store_url or node_directory, writable=True))
            restore = _Restore(request, search, directory, TrackedStore(target), report)
            if any(unpublished_generation in old.records.generations for old in search.sources):
                await restore.abandon_generation(unpublished_generation)  # The staged lab, its only proof, is deleted.
            outcome = await restore.run()
    for line in outcome:
        report(line)


class _Restore:
    def __init__(
        self,
        request: RestoreRequest,
        search: SourceSearch,
        directory: Path,
        target: TrackedStore,
        report: Callable[[str], None],
    ) -> None:
        self._request, self._search, self._directory = request, search, directory
        self._target, self._report = target, report
        self._source, self._given, self._archive = search.source, search.given, search.archive
        self._state = require_state(self._archive)
        self._run_file = load_run_file(request.run_path, self._state.config)
        self._confirmation = Confirmation(directory.parent, request.is_confirmed)
        self._consequences: dict[ConsequenceKind, str] = {}  # other than the loss
        self._loss_reason = ""  # why a lab may have acknowledged entries that the archive lacks
        self._fence_error = ""  # why the latest lab may go on saving
        self._fenced_names: list[str] = []  # of the stores that have taken the marker, and that a lab is proven to use
        self._damage_text = self._loss_text = self._processes_text = ""
        self._own_generations: set[int] = set()

    async def run(self) -> list[str]:
        """Return the sentences of the outcome."""
        run_file = self._run_file
        find_changes(run_file, self._state.config, "backup")
        if Dataset.open(run_file.dataset).digest != self._state.dataset_digest:
            raise UserError(f"dataset={run_file.dataset} is not the one that the backed-up run trained on")
        await self._assess_old_labs()
        if self._loss_reason and (settings_text := self._describe_settings()):
            self._consequences["settings"] = settings_text
        self._is_in_place = is_same_url(run_file.store, self._source.name) and not self._loss_reason
        if not self._is_in_place:
            await _check_unused(self._target, run_file.store, self._loss_reason)
        self._require_consent()

        if not self._is_in_place:  # A running lab goes on meanwhile, so the next pass copies the rest.
            await copy_objects(self._source.store, self._target, self._report)
        await self._complete_objects()
        await self._check_no_other_restore()
        try:
            generation = await self._fence_old_stores()
            await self._check_no_other_restore()
            await self._complete_objects()
            await self._create_lab(generation)
        except BaseException:
            for own_generation in self._own_generations:
                await self.abandon_generation(own_generation)
            if self._search.lab_stores:
                self._report("The old lab may be fenced already, and then saves nothing until a restore has succeeded.")
            raise
        self._confirmation.delete_record()
        return list(filter(None, self._describe_outcome()))

    async def abandon_generation(self, generation: int) -> None:
        """Record that generation has no lab. Without this record, a later restore is lossy at worst."""
        for old in self._list_replaced_sources():
            with contextlib.suppress(*SOURCE_ERRORS):
                await old.put_on_quorum(get_successor_key(generation, "-abandoned"), b"")

    def _list_replaced_sources(self) -> list[Source]:
        """After a loss, the backup gets the records too. The lab's store may return, and then lacks them."""
        return [old for old in self._search.sources if not old.is_backup or self._loss_reason]

    async def _assess_old_labs(self) -> None:
        search, consequences = self._search, self._consequences
        self._predecessor = predecessor = find_predecessor(search, self._request.authority_directory)
        descriptions = [item.description for item in search.sources if item.description]
        contacts = {contact for description in descriptions for contact in description.coordinators}
        contacts.update(Contact(0, *address) for address in self._run_file.coordinators)
        running_pems = await probe_authorities(contacts, search.authority_pems)
        search.add_generations(read_rank(pem)[0] for pem in running_pems.values())
        search.add_generations([predecessor.generation] * predecessor.is_verified)

        self._current_store, missing_proof = search.find_current_store(), search.describe_missing_proof()
        self._loss_reason = "--outdated ignores the lab's store" if self._request.is_outdated else missing_proof
        self._fence_error = "" if self._current_store else "its current store was not found"
        if running_pems:
            address = min(running_pems)
            consequences["running_lab"] = f"This run's coordinator at {address} runs; a restore ends its lab for good."
        elif not descriptions:
            consequences["running_lab"] = "The lab's addresses are unknown. If it runs, a restore ends it for good."
        if doubt := predecessor.describe_doubt(self._source.generation):  # The invites of later labs are lost.
            consequences["authority"] = doubt
        if self._loss_reason and not self._request.is_outdated and (search.request_errors or running_pems):
            cause = next(iter(search.request_errors), "a coordinator answers, but has not proved its store current")
            consequences["failed_request"] = f"The cause of the loss may be temporary ({cause})."

    def _require_consent(self) -> None:
        consequences: dict[ConsequenceKind, str] = {"loss": self._describe_loss()} if self._loss_reason else {}
        if consequences and not (self._request.is_outdated or self._current_store):
            consequences["loss"] += (
                " If the latest lab's store still exists, nothing need be lost: make its bucket reachable, or start "
                "most of its coordinators on their own machines, and give that lab's directory as the source. Start "
                "none on an old copy."
            )
        if consequences and (names := [name for name, old in self._search.lab_stores.items() if old.doubt]):
            consequences["loss"] += f" A restore ends for good any lab that uses {' or '.join(names)}."
        if consequences and self._fence_error and self._predecessor.authority:
            consequences["loss"] += " The new lab ends the old one for good once a worker has moved between them."
        entry_count = self._state.entry_count
        self._confirmation.require_consent(consequences | self._consequences, entry_count, self._request.is_outdated)

    def _describe_loss(self) -> str:
        return (
            f"Everything after step {self._state.step} (log entry {self._state.entry_count - 1}) is lost, because "
            f"{self._loss_reason}: any later steps, credit, payouts, invites, revocations, flags and settings."
        )

    def _describe_settings(self) -> str:
        return describe_unapplied_settings(self._request.run_path, self._state)

    async def _complete_objects(self) -> None:
        """Read the log to its end, and copy the missing objects. The backup replaces those that the store has lost."""
        sources, has_backup = [self._source] * (not self._is_in_place), self._given is not self._source
        result = await self._copy_and_verify(sources)
        if result.fault or result.losses:  # A running lab may also have released them meanwhile.
            result = await self._copy_and_verify(sources + [self._given] * has_backup)
        if result.fault:
            advice = "--outdated restores the backup alone" if has_backup else "use another backup"
            raise UserError(f"{self._source.name} cannot be restored: {result.fault}; {advice}")
        self._damage_text = _describe_damage(result.losses)
        self._consequences.pop("damage", None)
        if self._target.lost_keys:  # What every copy lacks entirely is only reported, since no repair can precede this.
            self._consequences["damage"] = self._damage_text
        self._require_consent()

    async def _copy_and_verify(self, sources: list[Source]) -> Verification:
        await update_archive(self._archive, self._source.store, self._source.entry_count)
        self._state = state = require_state(self._archive)
        damaged_keys = [
            key
            for item in sources
            for key in await copy_objects(item.store, self._target, self._report, item.entry_count)
        ]
        copies = [self._given.store] * (self._given is not self._source)
        repairable_keys = {key for store in copies * self._is_in_place for key in await store.list_keys("")}
        skipped_count = max((item.stop for item in self._archive.list_pending_ranges(RECORDS_KIND)), default=0)
        return await verify_store(
            self._target,
            self._archive,
            state,
            copies if self._is_in_place else [self._source.store, *copies],
            self._report,
            entry_count=state.entry_count if self._is_in_place else 0,
            listed_entry_count=skipped_count if self._is_in_place else 0,
            damaged_keys=damaged_keys,
            select_keys=lambda keys: [key for key in keys if key in repairable_keys or not self._is_in_place],
        )

    async def _check_no_other_restore(self) -> None:
        """Each restore calls this after its marker and after its Successor, so at most one of two passes both."""
        for old in self._search.lab_stores.values():
            try:
                records = await RestoreRecords.fetch(old.store)
            except SOURCE_ERRORS:
                if old is self._source and not self._loss_reason:
                    raise
                continue
            generations = records.generations - old.records.generations
            generations |= records.successors.keys() - old.records.successors.keys()
            if generations - self._own_generations - old.records.abandoned_generations:
                raise UserError(f"another restore has written to {old.name} meanwhile; repeat this one after its end")

    def _take_generation(self) -> int:
        """It exceeds every known one. The clock only orders it after the restores of which nothing is known."""
        known = max([self._search.get_max_generation(), *self._own_generations])
        generation = max(known + 1, int(1000 * time.time())) + secrets.randbelow(GENERATION_SPREAD)
        self._own_generations.add(generation)
        return generation

    async def _fence_old_stores(self) -> int:
        """Return the new generation."""
        generation = self._take_generation()
        if not self._loss_reason:
            try:
                await self._source.put_on_quorum(get_successor_key(generation, "-started"), b"")
                await self._source.put_on_quorum(get_marker_key(generation), b"")
            except SOURCE_ERRORS as error:
                self._loss_reason = f"the old lab cannot be fenced, and may go on ({error})"
                self._consequences["failed_request"] = (
                    "To lose nothing, make its disks writable, kill its processes, and repeat this."
                )
                self._require_consent()
                generation = self._take_generation()  # A start without a Successor says that the first has no lab.
        for old in self._search.lab_stores.values():
            try:
                if old is not self._source or self._loss_reason:
                    await old.put_on_quorum(get_marker_key(generation), b"")
                    self._fenced_names += [old.name] * (not old.doubt)
            except SOURCE_ERRORS as error:
                if old is self._current_store:
                    self._fence_error = f"{old.name}: {error}"
        return generation

    async def _create_lab(self, generation: int) -> None:
        archive, state, target = self._archive, self._state, self._target
        self._write_directories(generation)
        if self._loss_reason:
            await map_concurrently(target.delete, await list_later_verdict_keys(target, state.entry_count))
        grant_key = LabDirectory.open(self._directory / "coordinator-0").load_secret().grant_signer.public_key
        revokes_invites = self._predecessor.authority is None
        entry = RunRestored(
            generation,
            grant_key,
            not self._loss_reason,
            revokes_invites,
            not self._keeps_address(),
            separates_holds=True,
            requires_last_payout=True,
        )
        data = encode(entry)
        entry_key = create_entry_key(generation, archive.read_position(), data).format()
        archive.append_entries(state.entry_count, [data])
        await copy_log(archive, target, generation, state.entry_count if self._is_in_place else 0)
        await write_marker(target, generation)  # last, since it makes a new store look complete
        await check_generation(target, generation)
        directory = os.fsencode(self._request.output_directory.resolve())
        for old in self._list_replaced_sources():
            is_continued = old is self._source and entry.is_complete
            entry_count = state.entry_count if is_continued and not self._is_in_place else None
            successor = Successor(generation, directory, self._run_file.store, entry_count)
            with contextlib.nullcontext() if is_continued else contextlib.suppress(*SOURCE_ERRORS):
                await old.put_on_quorum(get_successor_key(generation), encode(successor))
        await self._check_no_other_restore()
        if entry.is_complete and not self._is_in_place:  # It hides an entry that the fence left unacknowledged.
            with contextlib.suppress(*SOURCE_ERRORS):
                await self._source.put_on_quorum(entry_key, data)
        self._loss_text, self._processes_text = self._describe_loss(), self._describe_omitted_processes()
        apply_entry(state, entry)

    def _write_directories(self, generation: int) -> None:
        creation, state = decode_entry(self._archive.read_entries(0, 1)[0]), self._state
        assert isinstance(creation, RunCreated)
        key_generation = get_next_key_generation(state.max_key_generation)
        run_file = dataclasses.replace(self._run_file, config=creation.config)
        descriptions = [item.description for item in self._search.sources if item.description]
        contacts = [contact for item in descriptions for contact in item.former_coordinators]
        contacts += [contact for item in descriptions if self._fence_error for contact in item.coordinators]
        authority = self._predecessor.authority
        write_lab(run_file, self._directory, authority, key_generation, generation, list(dict.fromkeys(contacts)))
        for name, data in self._source.files.items():
            if Path(name).match(DATE_FILE_PATTERN) and decode_json(data, PeriodClosed).first_step <= state.step:
                for node_directory in self._directory.glob("coordinator-*"):
                    write_durably(node_directory / Path(name).name, [data])

    def _describe_outcome(self) -> list[str]:
        state, lines = self._state, list[str]()
        if self._loss_reason:
            lines.append(f"{self._loss_text} The run continues with the new id {state.backups.run_id}.")
        else:
            lines.append(f"The new lab continues from step {state.step}, with every entry of {self._source.name}.")
        lines.append(
            "The next `swarmpipe ledger payout` needs --last-payout with the latest payout file, or with none."
        )
        lines += [self._damage_text, self._describe_settings()]
        if (held_credit := state.accounts.credit.held) and (self._loss_reason or "authority" in self._consequences):
            lines.append(
                f"Open audits hold {held_credit:,} credits. Workers may be unable to answer them, so pay what stays "
                "held with `swarmpipe admin compensate`; `swarmpipe ledger unverified` lists it."
            )
        if self._fence_error:
            is_endorsed = not self._predecessor.describe_doubt(self._search.get_latest_generation())
            limit = ", unless one of its workers moves to the new lab, and that reaches it" * is_endorsed
            lines += [f"The lab of {name} saves nothing more. Stop its processes." for name in self._fenced_names]
            subject = "A later lab" if self._fenced_names else "The old lab"
            lines.append(
                f"{subject} is not fenced ({self._fence_error}). Stop its coordinators for good. If it returns, it "
                f"can go on saving under its own run id{limit}."
            )
        else:
            lines.append("The old lab is fenced, and saves nothing more. Stop its processes.")
        return [*lines, self._processes_text, self._describe_volunteers()]

    def _describe_omitted_processes(self) -> str:
        """These have directories that `init` has not written. Call it before the state has RunRestored."""
        state, has_portal = self._state, (self._directory / "portal").exists()
        commands = ["`swarmpipe admin add-supervisor`"] * bool(state.supervisor_hosts)
        commands += ["`swarmpipe admin add-referee`"] * bool(state.added_referees)
        commands += ["`swarmpipe admin add-portal`"] * (PORTAL_ID in state.key_generations and not has_portal)
        text = "The new lab refuses the keys of the old one's added processes. Once it runs, repeat "
        return f"{text}{' and '.join(commands)}." if commands else ""

    def _list_old_addresses(self) -> set[tuple[str, int]]:
        description = self._source.description or self._given.description
        return {(item.host, item.port) for item in description.coordinators} if description else set()

    def _keeps_address(self) -> bool:
        return not self._list_old_addresses().isdisjoint(self._run_file.coordinators)

    def _describe_volunteers(self) -> str:
        state = self._state
        if not self._predecessor.authority or (state.invites and state.revoked_invite_ids.issuperset(state.invites)):
            return "Every invite is revoked. Volunteers need new invites and empty directories."
        if doubt := self._consequences.get("authority"):
            return doubt
        if not self._keeps_address():
            return "No coordinator has its old address, so volunteers need new invites. They keep their directories."
        exception = " Those whose invites are among the loss need new ones." * bool(self._loss_reason)
        if state.backups.grant_keys[2:] and not self._list_old_addresses().issubset(self._run_file.coordinators):
            exception += (
                " An invite from before an earlier restore needs replacing with `swarmpipe invite create` if the new "
                "lab has none of its addresses."
            )
        return f"Invites and worker directories stay valid, and running workers rejoin by themselves.{exception}"


def _describe_damage(losses: list[str]) -> str:
    omitted_count = len(losses[MAX_LISTED_LOSS_COUNT:])
    names = "; ".join(losses[:MAX_LISTED_LOSS_COUNT] + [f"{omitted_count} more"] * bool(omitted_count))
    return f"The latest step is intact, but the new lab lacks what no copy has intact: {names}." if losses else ""


def _read_staged_generation(staged_path: Path) -> int:
    """Return the generation of the lab that a killed restore has left whole in staged_path, or -1. It never ran."""
    with contextlib.suppress(UserError):
        description = LabDirectory.open(staged_path / "admin").description
        if len(list(staged_path.glob("coordinator-*"))) == len(description.coordinators):
            return description.generation
    return -1


async def _check_unused(store: Store, url: str, loss_reason: str) -> None:
    """An interrupted restore leaves objects, but no marker."""
    if await read_generation(store) is not None or await list_manifests(store):
        cause = f" ({loss_reason})" * bool(loss_reason)
        raise UserError(
            f"[lab] store={url} holds a log that this restore does not continue{cause}; name an unused prefix"
        )
