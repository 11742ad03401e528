"""The latest SaveReceipt on a worker's disk."""

import contextlib
from pathlib import Path

from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.protocol.save_receipt import SaveReceipt
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.storage.files import write_atomically

RECEIPT_FILE_NAME = "save-receipt"


class ReceiptFile:
    """A missing or damaged file is no error: the run needs the receipt of only one of its workers."""

    def __init__(self, directory: Path) -> None:
        self.receipt: SaveReceipt | None = None
        self._path = directory / RECEIPT_FILE_NAME
        with contextlib.suppress(OSError, ProtocolError):
            self.receipt = decode(self._path.read_bytes(), SaveReceipt)

    def store_receipt(self, receipt: SaveReceipt | None) -> None:
        if receipt and receipt != self.receipt:
            self.receipt = receipt
            with contextlib.suppress(OSError):
                write_atomically(self._path, [encode(receipt)])
