"""Real builds of this source tree, which differ only in their version, and record an event for each pass."""

import shutil
import subprocess
import tarfile

from tests.cli.volunteer_builds import create_build

INSTALLED_VERSION = "100.0"
VERSIONS = ("100.1", "100.2")
SITE_CUSTOMIZATION = """from swarmpipe.runtime.events import EventLog

EventLog.__init__ = lambda self, directory, _=False, init=EventLog.__init__: init(self, directory, True)
"""


def create_builds(directory):
    """Write the unpacked build directory/installed, and the archive of each of VERSIONS into directory/VERSION."""
    archive_path, prefix = create_build(directory / "original", INSTALLED_VERSION), directory / "installed"
    with tarfile.open(archive_path) as archive:
        archive.extractall(prefix, filter="data")
    shutil.rmtree(directory / "original")
    (metadata_path,) = prefix.glob("lib/python3.??/site-packages/swarmpipe-*/METADATA")
    metadata_path.parent.with_name("sitecustomize.py").write_text(SITE_CUSTOMIZATION)
    metadata = metadata_path.read_text()
    for version in VERSIONS:
        metadata_path.write_text(metadata.replace(f"\nVersion: {INSTALLED_VERSION}", f"\nVersion: {version}"))
        (path := directory / version / archive_path.name.replace(INSTALLED_VERSION, version)).parent.mkdir()
        subprocess.run(["tar", "--use-compress-program=gzip -1", "-cf", path, "-C", prefix, "."], check=True)
    metadata_path.write_text(metadata)
