"""Open bugs of the operator's commands."""

import time

from tuf.api.metadata import Metadata

from swarmpipe.operations.releases import signing
from tests.known_bugs.marks import mark_open
from tests.volunteer.releases import ReleaseServer


@mark_open("t-clients-6: the version of a release's metadata is the signer's clock")
def test_withdrawal_succeeds_a_release_that_was_signed_with_a_clock_that_is_ahead(tmp_path, monkeypatch):
    """A worker refuses a timestamp.json with a lower version than it has seen."""
    with ReleaseServer(tmp_path) as server:
        with monkeypatch.context() as patch:
            patch.setattr(signing.time, "time_ns", lambda: int((time.time() + 9 * 3600) * 1e9))
            faulty = server.sign_release("2.0")
        withdrawal = server.sign_release("1.0")
    versions = [Metadata.from_file(str(path / "timestamp.json")).signed.version for path in (faulty, withdrawal)]
    assert versions[0] < versions[1]
