"""The runs that earlier releases stored, with the exports that those releases wrote.

Their keys belong to no other run. Never regenerate an archive; add one for a later format instead. Each run has two
stages at width=16.

run-1b5e7c7        0.1.0: parts of a `local` run: the coordinator, one worker, and the referee's evidence and stage 1.
local-1b5e7c7      0.1.0: a whole `local` run with a flag, like local-7d48098 of 0.4.0.
run-894b915        0.2.0: likewise.
run-ae0f47b        0.3.0: likewise, with open audits, penalties and expired credit.
run-7d48098        0.4.0: `backup` follows two flags, a new rate, a rollback and an overturn. `finished` continues it
                   with a restore, a compensation, the finish, and a second overturn and compensation.
run-1903c3bc       0.5.0: `local` and its `backup` have two flags, appeals, an overturn, a compensation, exported dates
                   and open audits. `lab` is its restore, with a rollback, killed under load like its `workers`.
                   `finished` is a backup of that lab's end.
lab-1903c3bc       0.5.0: three coordinators, the first of which lags, and three referees; killed under load.
*-evidence         The workers' files for the open checks of the archive with the rest of this name.
random-logs-*      Made-up logs of 0.3.0 and 0.5.0, with random work, checks, flags, decisions, restores and finishes.
                   In `upgraded`, 0.5.0 continues those of 0.3.0, also with rollbacks, retired keys and changed
                   settings, the removed notice_stage_count among them.
"""

import contextlib
import csv
import io
import json
import shutil
import tarfile
from pathlib import Path

import msgspec

from swarmpipe.operations.upgrade.converter import LogConverter
from swarmpipe.operations.upgrade.source_log import SourceLog
from swarmpipe.protocol.invite import format_invite, parse_invite
from swarmpipe.runlog.replica import Replay
from swarmpipe.storage.archive import Archive
from tests.cli.commands import run_command
from tests.cli.deployment import reserve_ports

EXPORT_OPTIONS = {"ledger.csv": "", "hops.csv": "--hops", "period.csv": "--accounts --from-step 4 --to-step 8"}


def extract_archive(name, directory):
    for path in Path(__file__).parent.glob(f"{name}*.tar.xz"):
        with tarfile.open(path) as file:
            file.extractall(directory, filter="data")
    return directory


@contextlib.contextmanager
def open_stored_run(name, directory):
    """Extract an archive, and move its labs to reserved ports and to its dataset. Yield the first port."""
    extract_archive(name, directory)
    for path in directory.glob("local/lab/*/replaced"):  # The test runs that lab instead of its restore.
        path.unlink()
    dataset = next(directory.rglob("dataset"))
    with contextlib.ExitStack() as stack:
        port = reserve_ports(stack)
        for path in directory.rglob("run.json"):
            description = json.loads(path.read_text()) | {"dataset": str(dataset)}
            for index, contact in enumerate(description["coordinators"]):
                contact[2] = port + 4 * index
            for index, contact in enumerate([description["referee"], *description.get("other_referees", [])]):
                contact[2] = port + 12 + index
            path.write_text(json.dumps(description))
        for path in directory.rglob("invite.txt"):
            invite = parse_invite(path.read_text())
            contacts = [msgspec.structs.replace(item, port=port + 4 * i) for i, item in enumerate(invite.coordinators)]
            path.write_text(format_invite(msgspec.structs.replace(invite, coordinators=contacts)))
        yield port


def convert_log(node_directory, output_directory):
    """Convert only the log, for a run without weights. Return its state."""
    with (
        contextlib.closing(SourceLog([node_directory / "archive.sqlite"])) as source,
        contextlib.closing(Archive(output_directory / "coordinator-0/archive.sqlite")) as archive,
    ):
        entries, records = zip(
            *(converter := LogConverter(source, bytes(32), Replay(archive))).iterate_entries(), strict=True
        )
        archive.put_blobs([record for items in records for record in items])
        archive.append_entries(0, entries)
    return converter.state


def parse_rows(text):
    return list(csv.DictReader(io.StringIO(text)))


def read_exports(directory):
    """Return the text that the directory's release printed for each string of options."""
    for path in (directory / "exports.json", directory.with_name(f"{directory.name}-exports.json")):
        if path.exists():
            return json.loads(path.read_text())
    return {EXPORT_OPTIONS[path.name]: path.read_text() for path in directory.glob("*.csv")}


def assert_same_exports(run, exports):
    """Later releases may only append columns."""
    assert exports
    for options, text in exports.items():
        expected_rows = parse_rows(text)
        rows = parse_rows(run_command("ledger", "export", run, *options.split()))
        assert [dict(list(row.items())[: len(expected_rows[0])]) for row in rows] == expected_rows, options


def assert_same_weights(run, model_directory, *options):
    output_directory = model_directory.with_name("exported-model")
    run_command("export", run, "--output-directory", output_directory, *options)
    expected_paths = list(model_directory.glob("*.safetensors"))
    assert len(expected_paths) == 2
    for path in expected_paths:
        assert (output_directory / path.name).read_bytes() == path.read_bytes()
    shutil.rmtree(output_directory)
