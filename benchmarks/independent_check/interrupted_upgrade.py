"""Cuts the power of every machine at each rename of `admin upgrade`, repeats the command, and compares the results.

unshare --mount python -m benchmarks.independent_check.interrupted_upgrade OLD_LAB NEW_DIRECTORY

OLD_LAB is a stopped lab of an earlier release, which stays unchanged. Of the store's renames, every 50th counts.
"""

import hashlib
import os
import shutil
import subprocess
import sys
from itertools import count
from pathlib import Path

from benchmarks.independent_check.disks import attach_disk, cut_power, detach_disk

INTERRUPTED_PROGRAM = """import itertools, os, sys
from swarmpipe.cli.main import main

final_index, indices, object_indices = int(sys.argv.pop(1)), itertools.count(), itertools.count()

def count_rename(event, arguments):
    if event == "os.rename" and ("/objects/" not in str(arguments[1]) or next(object_indices) % 50 == 0):
        if next(indices) == final_index:
            os._exit(9)

sys.addaudithook(count_rename)
sys.exit(main())
"""


def run_command(command):
    result = subprocess.run([sys.executable, "-m", "swarmpipe", *command.split()], capture_output=True, text=True)
    return result.stderr if result.returncode else result.stdout


def read_results():
    """Return the ledger, the hash of the model, and the names and sizes of the store's objects."""
    shutil.rmtree("model", ignore_errors=True)
    message = run_command("export lab --output-directory model")
    digests = [hashlib.sha256(path.read_bytes()).hexdigest() for path in Path("model").glob("*.safetensors")]
    objects = {str(path): path.stat().st_size for path in Path("lab").glob("*/store/objects/**/*") if path.is_file()}
    return run_command("ledger export lab --transfers"), message, digests, objects


def main():
    source = Path(sys.argv[1]).absolute()
    Path(sys.argv[2]).mkdir()
    os.chdir(sys.argv[2])
    shutil.copytree(source, "lab")
    print(run_command("admin upgrade lab"))
    expected, failure_count = read_results(), 0
    for index in count():
        shutil.rmtree("lab")
        for directory in (directories := list(shutil.copytree(source, Path("lab")).iterdir())):
            attach_disk(directory)
        command = [sys.executable, "-c", INTERRUPTED_PROGRAM, str(index), "admin", "upgrade", "lab"]
        exit_status = subprocess.call(command, stdout=subprocess.DEVNULL)
        for directory in directories:
            cut_power(directory)
        message = run_command("admin upgrade lab") if exit_status else ""
        for directory in directories:
            cut_power(directory)
        is_same = read_results() == expected
        print(f"{index=} {exit_status=} {is_same=}", "" if is_same else message, flush=True)
        failure_count += not is_same
        for directory in directories:
            detach_disk(directory)
        if exit_status != 9:
            return int(bool(failure_count or exit_status))


if __name__ == "__main__":
    sys.exit(main())
