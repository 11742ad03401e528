"""Every flag in the log names evidence that the referee still has."""

from swarmpipe.verification.evidence_directory import find_evidence_path, get_evidence_path, retain_evidence

from swarmpipe.runlog.entries import Flag
from swarmpipe.storage.files import write_durably


def test_second_conviction_keeps_the_evidence_of_the_first(tmp_path):
    (tmp_path / "evidence").mkdir()
    flags = [Flag(104, "reason", bytes([index]) * 32) for index in range(2)]
    for flag in [*flags, flags[1]]:
        write_durably(get_evidence_path(tmp_path, 104), [flag.evidence_id])
        retain_evidence(tmp_path, flag)
    for flag in flags:
        assert find_evidence_path(tmp_path, 104, flag).read_bytes() == flag.evidence_id
    for unretained_flag in (None, Flag(104, "from an earlier version", b"other")):
        assert find_evidence_path(tmp_path, 104, unretained_flag) == get_evidence_path(tmp_path, 104)
