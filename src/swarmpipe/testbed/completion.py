"""What follows a stopped run: the report of a single machine, or the bundles of several and their report."""

from collections.abc import Sequence
from pathlib import Path

from swarmpipe.reports.statements import require_state
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.testbed.history import Record, read_history
from swarmpipe.testbed.layout import (
    ADMIN_NAME,
    create_empty_directory,
    get_node_directory,
    list_referee_directories,
    load_manifest,
)
from swarmpipe.testbed.report.output import write_report
from swarmpipe.testbed.report.saved_work import open_longest_archive
from swarmpipe.testbed.results.activity import Activity, summarize_machine
from swarmpipe.testbed.results.bundle import BUNDLE_SUFFIX, find_bundles, merge_bundles, write_bundle
from swarmpipe.testbed.results.weights import Histories, record_disks, record_final_loss

TOTAL_BUNDLE_KIB = 48 << 10


def report_run(directory: Path) -> Record:
    def collect_activity() -> Activity:
        print("Measuring the held-out loss of the last step...", flush=True)
        with open_longest_archive(directory) as archive:
            state = require_state(archive)
        record_final_loss(directory, state.config, [stage.history for stage in state.stages])
        print("Reading the nodes' events...", flush=True)
        return summarize_machine(directory, read_history(directory))

    return write_report(directory, collect_activity)


def bundle_machine(directory: Path, histories: Histories, bundle_directory: Path, limit_kib: int | None) -> None:
    manifest = load_manifest(directory)
    config = LabDirectory.open(get_node_directory(directory, ADMIN_NAME)).description.config
    if not histories:
        print("Warning: no coordinator answered at the end, so this machine's disks cannot be verified.")
    elif list_referee_directories(directory):
        record_final_loss(directory, config, histories)
    print("Verifying the disks and writing the bundle...", flush=True)
    record_disks(directory, config, histories)
    bundle_directory.mkdir(parents=True, exist_ok=True)
    path = bundle_directory / f"machine-{manifest.machine_index:04d}{BUNDLE_SUFFIX}"
    limit_bytes = max(limit_kib or TOTAL_BUNDLE_KIB // len(manifest.addresses), 1) << 10
    write_bundle(directory, summarize_machine(directory, read_history(directory)), path, limit_bytes)
    print(f"Wrote {path}. Pass the bundles of all machines to `swarmpipe merge`.")


def report_bundles(paths: Sequence[Path], directory: Path) -> Record:
    bundles = find_bundles(paths)
    create_empty_directory(directory)
    print(f"Unpacking {len(bundles)} bundles...", flush=True)
    activity = merge_bundles(bundles, directory)
    if missing_indices := load_manifest(directory).missing_machine_indices:
        print(f"Warning: the report lacks the bundles of machines {missing_indices}.")
    return write_report(directory, lambda: activity)
