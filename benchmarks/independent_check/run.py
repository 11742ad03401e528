"""Repeats the independent check: one lab for each form of the store, each judged by verify.py.

python -m benchmarks.independent_check.run NEW_DIRECTORY [--previous-python V050/.venv/bin/python] [--seed 1]

It needs root for its namespaces and file systems, micromamba for the builds, etcd, SeaweedFS and four idle cores.
Each lab takes about 20 minutes. Exits with 1 if a lab does not recover from a fault, or if there is a violation.
"""

import argparse
import shutil
import subprocess
import sys
from pathlib import Path

from benchmarks.independent_check.builds import create_builds
from benchmarks.independent_check.lifecycle import add_options

# The shell is process 1, which reaps orphans. Every process and mount ends with it.
NAMESPACES = ["unshare", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
NAMESPACES += ["sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh"]


def get_program(module):
    return [sys.executable, "-m", f"benchmarks.independent_check.{module}"]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--stores", nargs="+", choices=("directories", "s3"), default=("directories", "s3"))
    parser.add_argument("--builds-directory", type=Path, help="those of an earlier run of the same source tree")
    add_options(parser)
    options, exit_statuses = parser.parse_args(), []
    if not (builds_directory := options.builds_directory or options.directory / "builds").exists():
        create_builds(builds_directory.absolute())
    arguments = ["--seed", str(options.seed), *(["--faults", *options.faults] if options.faults else [])]
    arguments += ["--previous-python", options.previous_python] if options.previous_python else []
    for store in options.stores:
        directory = options.directory / store
        command = [*NAMESPACES, *get_program("lifecycle"), directory, builds_directory, "--store", store, *arguments]
        exit_statuses.append(subprocess.call(command))
        shutil.rmtree(directory / "live/disks", ignore_errors=True)
        for path in (path for path in (directory / "finished", directory / "restored") if path.exists()):
            print(f"\n{path}", flush=True)
            exit_statuses.append(subprocess.call([*get_program("verify"), path]))
    return int(any(exit_statuses))


if __name__ == "__main__":
    sys.exit(main())
