"""Takes one lab through an upgrade, every fault, the finish, and a restore that loses the store. run.py starts it.

python -m benchmarks.independent_check.lifecycle NEW_DIRECTORY BUILDS_DIRECTORY [OPTION...]

It needs mount and network namespaces of its own. verify.py judges NEW_DIRECTORY/finished and NEW_DIRECTORY/restored.
"""

import argparse
import os
import shutil
import sysconfig
import threading
import time
from datetime import UTC, datetime
from pathlib import Path

from benchmarks.independent_check.disks import detach_disk
from benchmarks.independent_check.faults import FAULT_NAMES, Faults, list_processes
from benchmarks.independent_check.lab import ADDRESSES, LAB_MACHINES, WORKERS, Lab
from benchmarks.independent_check.payouts import Payouts
from swarmpipe.testbed.s3_server import STORE_URL, S3Server


def upgrade_lab(lab, faults, payouts):
    """Train and pay with the previous release, and then follow the five steps of the changelog."""
    faults.start_cheater("zero_update")
    faults.start_cheater("abandon_audit")
    lab.wait_for_steps(16)
    faults.inject_kills()
    lab.wait_for_steps(4)
    paid_step = lab.get_step() - 1
    lab.close_period(f"--from-step 0 --to-step {paid_step}")
    lab.record_event("period_paid", command=lab.periods[-1])
    date = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S")
    lab.wait_for_steps(2)
    lab.close_period(f"--accounts --before {date}")
    lab.require_command("admin backup lab --output-directory previous-backup")
    with lab.kill_processes(WORKERS[:2]):  # They may have open audits.
        lab.require_command("admin pause lab")
        lab.wait_until(lambda: lab.get_status()["seconds_since_save"] > 20, "the pause")
        with lab.kill_processes(list_processes(LAB_MACHINES)), lab.kill_commands():
            lab.print_progress("upgrade")
            lab.previous_python = None
            lab.run_command("admin upgrade lab", timeout_s=faults.random.uniform(0.5, 4))
            for directory in ("lab", "previous-backup"):
                lab.require_command(f"admin upgrade {directory}")
            lab.record_event("upgraded")
            faults.cut_machines(LAB_MACHINES)
        faults.sleep_randomly()  # The other workers still run the previous release.
    with lab.kill_processes(WORKERS + faults.cheater_names):
        lab.require_command("admin resume lab")
    for command in lab.periods:
        lab.require_command(command)
    lab.run_command("ledger payout lab --budget 1 --currency USD --output payouts/refused.csv")
    payouts.record_file(Path("payouts/refused.csv"))
    payouts.make_payout(f"--paid-through {paid_step}")


def finish_run(lab, faults, payouts):
    (thread := threading.Thread(target=lab.run_command, args=["admin finish lab"])).start()
    faults.sleep_randomly()
    faults.cut_machines(faults.select_names([LAB_MACHINES]))
    thread.join()
    lab.require_command("admin finish lab")
    lab.wait_until(lambda: all(lab.processes[name].returncode == 0 for name in WORKERS), "the exit of all workers")
    payouts.stop_operators()
    with lab.kill_processes(WORKERS + faults.cheater_names):
        time.sleep(5)  # for the checks that the lab can close alone
        payouts.make_payout()
        lab.record_event("all_paid", stdout=lab.require_command("ledger export lab --format jsonl"))
        for command in lab.periods:
            lab.require_command(command)
        print(lab.run_command("check lab", 600).stdout)
        if faults.bucket:
            lab.require_command("admin backup lab --output-directory bucket")
        lab.stop_lab()


def copy_run(target):
    ignore = shutil.ignore_patterns("disks", "program", "s3", "dataset", "*backup")
    shutil.copytree(".", target, symlinks=True, ignore=ignore)


def restore_old_backup(lab, faults, payouts):
    """Only a backup, the authority's key and the payout files survive the lab."""
    shutil.copytree("lab/coordinator-0/authority", "authority")
    for directory in list(Path("lab").iterdir()):
        if directory.is_mount():
            detach_disk(directory)
    shutil.rmtree("lab")
    shutil.rmtree("bucket", ignore_errors=True)
    lab.record_event("store_lost")
    lab.set_store("")
    if faults.bucket:
        faults.bucket.kill_process()
        faults.bucket = None
    lab.require_command("admin restore old-backup run.toml --output-directory lab --authority authority --yes")
    lab.attach_lab()
    lab.start_lab()
    lab.start_workers()
    lab.wait_for_steps(3)
    lab.run_command("ledger payout lab --budget 1 --currency USD --output payouts/refused.csv")
    payouts.record_file(Path("payouts/refused.csv"))
    payouts.make_payout(f"--last-payout {payouts.get_latest_path()}")
    payouts.start_operators()
    lab.wait_for_steps(15)
    print(lab.run_command("admin compensate lab --all --reason restore"))  # The lost lab has paid that credit.
    finish_run(lab, faults, payouts)


def run_lifecycle(lab, bucket, options):
    faults, payouts, store_url = Faults(lab, options.seed, bucket), Payouts(lab), STORE_URL if bucket else ""
    corpus_directory = Path("corpus")
    corpus_directory.mkdir()
    for path in Path(sysconfig.get_path("stdlib")).glob("*.py"):
        shutil.copy(path, corpus_directory / f"{path.stem}.txt")
    lab.create_lab(corpus_directory, "" if lab.previous_python else store_url)
    shutil.rmtree(corpus_directory)
    new_key = f"admin new-release-key release-key --url http://{ADDRESSES[5]}/releases"
    Lab(lab.builds_directory).require_command(new_key)
    lab.start_lab()
    Path("invite.txt").write_text(lab.require_command("invite create lab --account lab --trusted"))
    lab.start_workers()
    threading.Thread(target=lab.poll_lab, daemon=True).start()
    names = options.faults or faults.random.sample(FAULT_NAMES, len(FAULT_NAMES))
    names = [name for name in names if bucket or name != "bucket_crash"]
    if lab.previous_python:
        upgrade_lab(lab, faults, payouts)
        if bucket:  # The upgraded lab moves into the bucket.
            lab.set_store(store_url)
            names = ["restore", *names]
    lab.start_portal()
    lab.wait_for_steps(4)
    payouts.start_operators()
    faults.inject_faults(names)
    lab.require_command("admin backup lab --output-directory old-backup")
    lab.wait_for_steps(5)
    finish_run(lab, faults, payouts)
    return faults, payouts


def add_options(parser):
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--previous-python", help="of an installation of 0.5.0, which then starts the run")
    parser.add_argument("--faults", nargs="+", choices=FAULT_NAMES, help="(default: each once, in random order)")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("builds_directory", type=Path)
    parser.add_argument("--store", choices=("directories", "s3"), default="directories")
    add_options(parser)
    options, bucket = parser.parse_args(), None
    directory, lab = options.directory.absolute(), Lab(options.builds_directory.absolute(), options.previous_python)
    (directory / "live").mkdir(parents=True)
    os.chdir(directory / "live")
    os.environ["XDG_STATE_HOME"] = str(directory / "state")  # `ledger payout` keeps its copies there.
    try:
        if options.store == "s3":
            bucket = S3Server(Path("s3"), range(7500, 7508))
            os.environ.update(bucket.environment)
            bucket.start_process()
            bucket.wait_until_ready()
        faults, payouts = run_lifecycle(lab, bucket, options)
        copy_run(directory / "finished")
        lab.print_progress("restore without the store")
        faults.lab = payouts.lab = lab = Lab(lab.builds_directory)
        lab.forfeiting_names.update(WORKERS)
        faults.cheater_names = []
        restore_old_backup(lab, faults, payouts)
        copy_run(directory / "restored")
    except BaseException:
        lab.stop_lab()
        copy_run(directory / "failed")
        raise
    finally:
        if bucket:
            bucket.kill_process()


if __name__ == "__main__":
    main()
