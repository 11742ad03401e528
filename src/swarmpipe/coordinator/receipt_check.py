"""Compares the workers' receipts of saved steps with the log."""

from swarmpipe.coordinator.replicated_log import ReplicatedLog
from swarmpipe.protocol.log_position import DivergedLogError
from swarmpipe.protocol.save_receipt import SaveReceipt
from swarmpipe.protocol.secret import RunSecret
from swarmpipe.runlog.replica import read_saves
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import TaskSet

MAX_REMEMBERED_COUNT = 4096


class ReceiptCheck:
    """If every disk of the lab is an old image, only the workers know of the later steps."""

    def __init__(self, log: ReplicatedLog, secret: RunSecret, tasks: TaskSet) -> None:
        self._log = log
        self._secret = secret
        self._tasks = tasks
        self._receipts: set[SaveReceipt] = set()  # that are verified, or being verified

    def start_check(self, receipt: SaveReceipt) -> None:
        """receipt must be authentic. If the log lacks its step, tasks.run raises DivergedLogError."""
        if receipt not in self._receipts:
            if len(self._receipts) >= MAX_REMEMBERED_COUNT:
                self._receipts.clear()
            self._receipts.add(receipt)
            self._tasks.spawn(self._verify_receipt(receipt))

    async def _verify_receipt(self, receipt: SaveReceipt) -> None:
        archive = self._log.replica.archive
        try:
            await self._log.catch_up()
            saves = await archive.run_in_thread(read_saves, archive, range(receipt.step, receipt.step + 1))
        except (UnavailableError, OSError):
            self._receipts.discard(receipt)
            return
        if [self._secret.create_save_receipt(save.step, save.record_digests) for save in saves] != [receipt]:
            raise DivergedLogError(
                f"a worker has proof that this lab saved a step {receipt.step} that the log lacks, so that step could "
                "get two contents. The lab's disks are old copies; start the current ones, or use "
                "`swarmpipe admin backup` and `swarmpipe admin restore`"
            )
