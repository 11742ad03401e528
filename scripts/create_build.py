"""Creates the build that volunteers of this system install: one archive with an interpreter and the worker.

Usage: python scripts/create_build.py WHEEL OUTPUT_DIRECTORY

The interpreter is conda-forge's, which runs from any directory. This script needs micromamba, and on Linux strip.
"""

import argparse
import platform
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

PYTHON_VERSION = "3.12"
MAX_GLIBC_MINOR = 28
# OpenSSL loads its configuration from this path, so no other user of a volunteer's machine may be able to create it.
EMBEDDED_PREFIX = r"C:\Program Files\swarmpipe" if sys.platform == "win32" else "/opt/swarmpipe"
STANDARD_LIBRARY = "Lib" if sys.platform == "win32" else f"lib/python{PYTHON_VERSION}"
UNUSED_MODULES = ("config-*", "ensurepip", "idlelib", "lib2to3", "pydoc_data", "test", "tkinter", "turtledemo")
UNUSED_PATTERNS = [
    *("conda-meta", "include", "man", "share", "*compiler_compat", "*-conda*", "lib/pkgconfig", "lib/terminfo"),
    *("lib/*.a", "lib/libpython*.so*", "lib/*tcl*", "lib/libtk*", "lib/tk*", "lib/tdbc*", "lib/thread*", "**/*.pdb"),
    *(f"{STANDARD_LIBRARY}/{name}" for name in UNUSED_MODULES),
    *(f"{STANDARD_LIBRARY}/site-packages/{name}" for name in ("bin", "numpy/**/tests", "**/*.c")),
    "**/__pycache__",
]


def delete_path(path: Path) -> None:
    if path.is_dir() and not path.is_symlink():
        shutil.rmtree(path)
    else:
        path.unlink(missing_ok=True)


def list_platform_options() -> list[str]:
    """Without them, pip would choose wheels that need the glibc of this machine."""
    tags = ["linux", "manylinux2014", *(f"manylinux_2_{minor}" for minor in range(5, MAX_GLIBC_MINOR + 1))]
    return [f"--platform={tag}_{platform.machine()}" for tag in reversed(tags)] if sys.platform == "linux" else []


def create_prefix(prefix: Path, wheel: Path) -> None:
    options = ["--yes", "--quiet", "--always-copy", "--override-channels", "--channel", "conda-forge"]
    options += ["--relocate-prefix", EMBEDDED_PREFIX]
    subprocess.run(
        ["micromamba", "create", *options, "--prefix", prefix, f"python={PYTHON_VERSION}", "pip"], check=True
    )
    python = prefix / ("python.exe" if sys.platform == "win32" else "bin/python3")
    options = ["--quiet", "--no-compile", "--only-binary=:all:", *list_platform_options()]
    subprocess.run([python, "-I", "-m", "pip", "install", *options, "--target", prefix / "packages", wheel], check=True)
    delete_path(site_packages := prefix / STANDARD_LIBRARY / "site-packages")  # with pip
    (prefix / "packages").rename(site_packages)
    scripts = [path for path in prefix.glob("bin/*") if path.name not in ("python3", f"python{PYTHON_VERSION}")]
    for path in [*scripts, *(path for pattern in UNUSED_PATTERNS for path in prefix.glob(pattern))]:
        delete_path(path)
    for path in list(prefix.rglob("*")):
        if not path.exists():  # a link to a deleted file
            path.unlink()
    if sys.platform == "linux":  # auditwheel has patched the libraries of numpy, which strip would damage.
        modules = [*site_packages.glob("uvloop/*.so"), *prefix.glob(f"{STANDARD_LIBRARY}/lib-dynload/*.so")]
        subprocess.run(["strip", "--strip-debug", python.resolve(), *modules], check=True)


def remove_owner(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid = member.gid = 0
    member.uname = member.gname = ""
    return member


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("wheel", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    platform_name = f"{platform.system()}-{platform.machine()}".lower()
    path = arguments.output_directory / f"swarmpipe-{arguments.wheel.name.split('-')[1]}-{platform_name}.tar.gz"
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as directory:
        create_prefix(prefix := Path(directory, "prefix"), arguments.wheel.resolve())
        with tarfile.open(path, "w:gz", compresslevel=6) as archive:
            archive.add(prefix, ".", filter=remove_owner)
    print(path)


if __name__ == "__main__":
    main()
