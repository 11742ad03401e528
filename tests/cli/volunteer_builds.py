"""Real builds of this source tree, from scripts/create_build.py."""

import io
import re
import shutil
import subprocess
import sys
import tarfile
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]


def create_build(directory, version):
    """Return the path of an archive in directory/version. It has the native modules that src/ has compiled."""
    shutil.copytree(REPOSITORY / "src", source := directory / "source/src", ignore=shutil.ignore_patterns("*.egg-info"))
    shutil.copy(REPOSITORY / "README.md", source.parent)
    text = re.sub(r'(?m)^version = ".*"', f'version = "{version}"', (REPOSITORY / "pyproject.toml").read_text())
    (source.parent / "pyproject.toml").write_text(text.replace('"py.typed"', '"py.typed", "*.so"'))
    subprocess.run(
        [sys.executable, "-m", "pip", "wheel", "-q", "--no-deps", source.parent, "-w", directory], check=True
    )
    (wheel,) = directory.glob("*.whl")
    subprocess.run([sys.executable, REPOSITORY / "scripts/create_build.py", wheel, directory / version], check=True)
    return next((directory / version).iterdir())


def copy_build(path, version):
    """Return the path of an archive that differs only in its version."""
    old_version = path.parent.name
    (new_path := path.parent.with_name(version) / path.name.replace(old_version, version)).parent.mkdir()
    with tarfile.open(path) as source, tarfile.open(new_path, "w:gz", compresslevel=1) as target:
        for member in source:
            file = source.extractfile(member) if member.isfile() else None
            if member.name.endswith(f"swarmpipe-{old_version}.dist-info/METADATA"):
                data = file.read().replace(f"\nVersion: {old_version}".encode(), f"\nVersion: {version}".encode())
                file, member.size = io.BytesIO(data), len(data)
            target.addfile(member, file)
    return new_path
