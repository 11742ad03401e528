"""The `admin` commands."""

import argparse
import time
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from swarmpipe.cli import appeals, backup, releases, upgrade
from swarmpipe.cli.arguments import (
    Subparsers,
    add_command,
    add_command_group,
    add_run_arguments,
    get_run_location,
    parse_index,
    parse_positive_number,
)
from swarmpipe.cli.ledger import add_compensate_command
from swarmpipe.runtime.errors import UserError

if TYPE_CHECKING:
    from swarmpipe.operations.runs import RunLocation


def add_commands(subparsers: Subparsers) -> None:
    commands = add_command_group(subparsers, "admin", "change, back up or repair a run")
    parsers = {}
    for name, summary, run in [
        ("pause", "stop training and saving; workers stay connected", run_pause),
        ("resume", "continue a paused run", run_resume),
        ("learning-rate", "replace the outer learning rate; the schedule still applies", run_learning_rate),
        ("update", "apply an edited run file: data, mix, sequence length and schedule", run_update),
        ("steps", "list the steps that a rollback can return to, with their held-out loss", run_steps),
        ("rollback", "save the weights of an earlier step as a new step, and continue from them", run_rollback),
        ("finish", "end the run: last save, last audits, and all credit final, void or held", run_finish),
        ("flags", "list the flagged nodes", run_flags),
        ("evidence", "download the evidence for a flag and replay it on this machine", run_evidence),
        ("overturn", "remove a flag and restore the credit that it voided", run_overturn),
        ("retire-keys", "refuse every issued key of a lab node except the one that it runs with", run_retire_keys),
        ("remove-referee", "stop asking a referee that is gone for good", run_remove_referee),
    ]:
        parsers[name] = add_command(commands, name, summary)
        add_run_arguments(parsers[name])
        parsers[name].set_defaults(run=run)
    parsers["learning-rate"].add_argument("learning_rate", metavar="RATE", type=parse_positive_number)
    parsers["update"].add_argument("path", metavar="FILE", type=Path, help="the run's TOML file")
    for name in ("learning-rate", "update"):
        parsers[name].add_argument("--yes", action="store_true", help="confirm an implausible change")
    target = parsers["rollback"].add_mutually_exclusive_group(required=True)
    target.add_argument("--step", metavar="N", type=parse_index, help="`admin steps` lists the choices")
    target.add_argument("--cancel", action="store_true", help="abandon a rollback that is not saved yet")
    parsers["remove-referee"].add_argument("--index", metavar="N", type=parse_index, required=True)
    parsers["evidence"].add_argument("node_id", metavar="NODE", type=parse_index)
    parsers["evidence"].add_argument("--output", metavar="FILE", type=Path, help="(default: evidence-NODE.bin)")
    parsers["overturn"].add_argument("node_id", metavar="NODE", type=parse_index)

    add_compensate_command(commands)

    parser = add_command(commands, "new-key", "issue a new key for a lab node; the old one works until `retire-keys`")
    parser.add_argument(
        "coordinator", metavar="COORDINATOR", type=Path, help="a coordinator's directory; the lab must run"
    )
    parser.add_argument("--output-directory", metavar="DIR", type=Path, required=True)
    parser.set_defaults(run=run_new_key)
    for key_parser in (parser, parsers["retire-keys"]):
        key_parser.add_argument(
            "--node", metavar="NAME", required=True, help="admin, referee, referee-N, coordinator-N or relay-N"
        )

    appeals.add_admin_commands(commands)
    upgrade.add_admin_commands(commands)
    releases.add_admin_commands(commands)

    parser = add_command(commands, "replay", "replay an evidence file; needs no credentials")
    parser.add_argument("path", metavar="FILE", type=Path)
    parser.set_defaults(run=run_replay)

    backup.add_admin_commands(commands)

    parser = add_command(commands, "replace-coordinator", "create the directory for a coordinator that lost its disk")
    parser.add_argument("survivor", metavar="SURVIVOR", type=Path, help="the directory of another coordinator")
    parser.add_argument("--index", metavar="N", type=parse_index, required=True, help="the lost coordinator")
    parser.add_argument("--output-directory", metavar="DIR", type=Path, required=True)
    parser.set_defaults(run=run_replace_coordinator)

    for name, summary, run in [
        ("add-supervisor", "create the directory of a process that supervises some stages", run_add_supervisor),
        ("add-referee", "create the directory of a further referee", run_add_referee),
    ]:
        parser = add_command(commands, name, summary)
        parser.add_argument(
            "coordinator", metavar="COORDINATOR", type=Path, help="a coordinator's directory; the lab must run"
        )
        parser.add_argument("--index", metavar="N", type=parse_index, required=True, help="a used one replaces it")
        parser.add_argument("--address", metavar="HOST:PORT", required=True, help="at which volunteers reach it")
        parser.add_argument("--output-directory", metavar="DIR", type=Path, required=True)
        parser.set_defaults(run=run)

    parser = add_command(commands, "add-portal", "create the directory of the portal, and retire any earlier one's key")
    parser.add_argument(
        "coordinator", metavar="COORDINATOR", type=Path, help="a coordinator's directory; the lab must run"
    )
    parser.add_argument("--output-directory", metavar="DIR", type=Path, required=True)
    parser.set_defaults(run=run_add_portal)


def run_pause(arguments: argparse.Namespace) -> None:
    from swarmpipe.runlog.entries import PauseChanged

    get_run_location(arguments).require_live().execute(lambda client: client.commit_entry(PauseChanged(True)))
    print("The run is paused. The step in progress is still saved, which takes up to about three step intervals.")


def run_resume(arguments: argparse.Namespace) -> None:
    from swarmpipe.runlog.entries import PauseChanged

    get_run_location(arguments).require_live().execute(lambda client: client.commit_entry(PauseChanged(False)))
    print("The run is resumed.")


def run_learning_rate(arguments: argparse.Namespace) -> None:
    from swarmpipe.runlog.entries import LearningRateChanged

    entry = LearningRateChanged(arguments.learning_rate)
    get_run_location(arguments).require_live().execute(lambda client: client.commit_entry(entry, arguments.yes))
    print(f"The learning rate is {entry.learning_rate:g} after the step in progress.")


def run_update(arguments: argparse.Namespace) -> None:
    from swarmpipe.config.run import RunConfig
    from swarmpipe.operations.run_file import load_run_file
    from swarmpipe.operations.update import fetch_config, update_run
    from swarmpipe.planning.report import estimate_worker_requirements

    def estimate_memory(config: RunConfig) -> float:
        return estimate_worker_requirements(config).memory_bytes

    live = get_run_location(arguments).require_live()
    run_file = load_run_file(arguments.path, live.execute(fetch_config), is_update=True)
    live.execute(
        lambda client: update_run(client, live.admin.description, run_file, arguments.yes, estimate_memory, print)
    )


def run_steps(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.saved_steps import list_retained_steps
    from swarmpipe.reports.statements import require_state
    from swarmpipe.runtime.formatting import format_table

    location = get_run_location(arguments)
    state = require_state(archive := location.open_archive())
    losses = {point.step: f"{point.loss:.4f}" for point in state.progress.losses}
    steps = list_retained_steps(location, archive, state)
    rows = [(step, losses.get(step, "-"), state.rollbacks.get(step, "-")) for step in steps]
    print(format_table([("step", "held-out loss", "copy of step"), *rows], ">>>"))


def run_rollback(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.lifecycle import roll_back_run
    from swarmpipe.runlog.entries import RollbackCancelled

    live = get_run_location(arguments).require_live()
    if arguments.cancel:
        live.execute(lambda client: client.commit_entry(RollbackCancelled()))
        print("The rollback is cancelled.")
        return
    progress = live.execute(lambda client: roll_back_run(client, arguments.step, print_progress))
    print(f"Step {max(progress.rollbacks)} has the weights of step {arguments.step}.")
    if progress.is_paused:
        print("The run is still paused; `swarmpipe admin resume` continues it.")


def run_finish(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.lifecycle import finish_run

    live = get_run_location(arguments).require_live()
    progress = live.execute(lambda client: finish_run(client, print_progress))
    print(f"The run finished at step {progress.step}. All credit is final, void or held, and the workers exit.")
    print("While the lab runs, a worker that joins again can still answer its audits, which releases its held credit.")


def print_progress(text: str) -> None:
    print(text, flush=True)


def run_flags(arguments: argparse.Namespace) -> None:
    from swarmpipe.reports.statements import require_state
    from swarmpipe.runtime.formatting import escape_text, format_table

    state = require_state(get_run_location(arguments).open_archive())
    rows = [
        (node_id, escape_text(state.nodes[node_id].account), flag.evidence_id.hex()[:16], escape_text(flag.reason))
        for node_id, flag in (*state.flags.items(), *state.convictions.items())
    ]
    print(format_table([("node", "account", "evidence", "reason"), *rows], "><<<"))


def run_evidence(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.saved_steps import download_evidence
    from swarmpipe.reports.statements import require_state

    location, node_id = get_run_location(arguments), arguments.node_id
    state = require_state(archive := location.open_archive())
    if (flag := state.get_verdict(node_id)) is None:
        raise UserError(f"node {node_id} is not flagged; `swarmpipe admin flags` lists the nodes that are")
    path = arguments.output or Path(f"evidence-{node_id}.bin")
    download_evidence(location, archive, flag, path)
    print(f"Wrote {path}. Replaying it:", flush=True)
    print_replay(path, location, state.backups.grant_keys)


def run_replay(arguments: argparse.Namespace) -> None:
    print_replay(arguments.path, None)


def print_replay(path: Path, location: "RunLocation | None", grant_keys: Sequence[bytes] = ()) -> None:
    """With location, the weights in the file must be those of its log."""
    from swarmpipe.runlog.replica import read_summaries
    from swarmpipe.verification.evidence import replay_evidence

    replay = replay_evidence(path, grant_keys)
    if location and replay.weights_roots:
        archive, stage_index = location.open_archive(), replay.header.task.stage_index
        for step, weights_root in replay.weights_roots.items():
            if [weights_root] != [s.weights_root for s in read_summaries(archive, stage_index, range(step, step + 1))]:
                raise UserError(
                    f"the referee replayed other weights than step {step} of the log, so the evidence proves nothing; "
                    "`swarmpipe admin overturn` removes the flag"
                )
    print(replay, flush=True)
    if not replay.is_confirmed:
        raise UserError("the evidence does not convict on this machine; `swarmpipe admin overturn` removes the flag")


def run_overturn(arguments: argparse.Namespace) -> None:
    from swarmpipe.runlog.entries import FlagOverturned

    entry = FlagOverturned(arguments.node_id, time.time())
    get_run_location(arguments).require_live().execute(lambda client: client.commit_entry(entry))
    print(f"Node {arguments.node_id} is no longer flagged, and may rejoin.")
    print("Its voided credit is pending again, or final if the run has finished.")
    print("The credit of disputed updates stays void, and is in `swarmpipe ledger unverified`.")


def run_new_key(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.keys import write_new_key

    name, directory = arguments.node, arguments.output_directory
    write_new_key(arguments.coordinator, name, directory)
    print(
        f"Created {directory}. Copy its files into the directory of {name}, restart its process if it has one, and run:"
    )
    print(f"  swarmpipe admin retire-keys RUN --node {name}")


def run_retire_keys(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.keys import retire_old_keys

    live = get_run_location(arguments).require_live()
    is_new_key = live.execute(lambda client: retire_old_keys(client, live.admin.description, arguments.node))
    print(f"The other keys of {arguments.node} are refused; workers learn of it with the next step.")
    if not is_new_key:
        print(
            f"The key that {arguments.node} runs with has not changed since the previous retirement, and stays valid. "
            "To replace it, install another from `swarmpipe admin new-key`, restart its process, and repeat this."
        )


def run_add_supervisor(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.provisioning import add_supervisor_host
    from swarmpipe.runlog.lab_directories import parse_address

    directory = arguments.output_directory
    add_supervisor_host(arguments.coordinator, arguments.index, parse_address(arguments.address), directory)
    print(f"Created {directory}. It holds the run's secret; copy it to {arguments.address}, open that port, and run:")
    print(f"  swarmpipe supervisor {directory}")


def run_add_portal(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.provisioning import add_portal

    add_portal(arguments.coordinator, directory := arguments.output_directory)
    print(f"Created {directory}. Copy it to the public web server, and run:\n  swarmpipe portal {directory}")


def run_replace_coordinator(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.provisioning import replace_coordinator

    directory = arguments.output_directory
    replace_coordinator(arguments.survivor, arguments.index, directory)
    print(f"Created {directory}. Copy it to the machine with the address of coordinator {arguments.index}, and run:")
    print(f"  (cd {directory} && etcd --config-file etcd/etcd.yaml)\n  swarmpipe coordinator {directory}")


def run_remove_referee(arguments: argparse.Namespace) -> None:
    from swarmpipe.protocol.contact import REFEREE_IDS
    from swarmpipe.runlog.entries import RefereeRemoved

    if arguments.index >= len(REFEREE_IDS):
        raise UserError(f"index={arguments.index} must be from 0 to {len(REFEREE_IDS) - 1}")
    entry = RefereeRemoved(REFEREE_IDS[arguments.index])
    get_run_location(arguments).require_live().execute(lambda client: client.commit_entry(entry))
    print(f"Referee {arguments.index} is removed. Starting it again adds it again, unless you retire its key.")


def run_add_referee(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.new_referee import write_referee
    from swarmpipe.runlog.lab_directories import parse_address

    directory = arguments.output_directory
    write_referee(arguments.coordinator, arguments.index, parse_address(arguments.address), directory)
    print(f"Created {directory}. Copy it to the machine with the address {arguments.address}, and run:")
    print(f"  swarmpipe referee {directory}")
