"""Concurrent syncs of passes store their common local weights once."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from swarmpipe.protocol.blobs import Blob
from swarmpipe.storage.blob_directory import BlobDirectory
from swarmpipe.worker.audit.evidence_files import Bundle, BundleKey, EvidenceFiles

PASS_COUNT = 8


def test_concurrent_syncs_store_common_weights_once_although_the_first_fails(tmp_path, monkeypatch):
    put_blob, errors = BlobDirectory.put, iter([OSError("no space")])

    def put_slowly(*arguments, **options):
        time.sleep(0.1)
        if error := next(errors, None):
            raise error
        return put_blob(*arguments, **options)

    monkeypatch.setattr(BlobDirectory, "put", put_slowly)
    files, weights = EvidenceFiles(tmp_path), Blob([os.urandom(1 << 20)])
    bundles = [Bundle(BundleKey(b"%d" % index, 0), [weights, Blob([b"%d" % index])], 1) for index in range(PASS_COUNT)]
    with ThreadPoolExecutor(PASS_COUNT) as executor:
        futures = [executor.submit(files.sync_bundle, bundle) for bundle in bundles]
    assert sum(future.exception() is None for future in futures) == PASS_COUNT - 1
    assert sum(path.stat().st_size for path in tmp_path.rglob("*.blob")) < 2 * weights.byte_count
    stored = EvidenceFiles(tmp_path).load_bundles(lambda blob: blob)
    assert [bundle.is_complete for bundle in stored] == [True] * (PASS_COUNT - 1)
