from types import SimpleNamespace

from swarmpipe.protocol.contact import REFEREE_IDS, Contact
from swarmpipe.runlog.lab_directories import LabDirectory


def test_added_referee_has_its_own_address_although_the_run_file_names_its_index():
    old, new = (Contact(REFEREE_IDS[1], host, 7000) for host in ("old.example", "new.example"))
    description = SimpleNamespace(coordinators=[], relays=[], referees=[old], added_referee=new, supervisor_host=None)
    assert (
        LabDirectory.get_own_contact(SimpleNamespace(description=description, credentials=SimpleNamespace(peer=new)))
        == new
    )
