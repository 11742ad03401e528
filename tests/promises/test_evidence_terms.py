"""A restarted worker once crashed on a new update that equalled a term of its stored evidence."""

from swarmpipe.protocol.blobs import Blob
from swarmpipe.storage.blob_directory import BlobDirectory
from swarmpipe.worker.audit.evidence import EvidenceStore
from swarmpipe.worker.audit.evidence_files import pack_blobs


def test_update_that_equals_a_stored_term_keeps_all_its_tiles(tmp_path):
    tiles = [b"first", b"second"]
    stored_term = Blob([b"", tiles[1]], Blob(tiles).digests)
    BlobDirectory(tmp_path).put(Blob(list(pack_blobs([Blob([b"header"]), stored_term]))))
    update = EvidenceStore(tmp_path).register(Blob(tiles))
    assert list(map(bytes, update.chunks)) == tiles
