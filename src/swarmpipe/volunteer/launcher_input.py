"""The stdin of a worker that a launcher has started. That launcher may be of any earlier release.

The first line has the options of `join` as JSON. A second line asks for a drain before an update. The end of the
input asks for a drain and an exit, so a worker does not outlast a launcher that was killed.
"""

import io
import json
import threading
from collections.abc import Callable
from typing import Any

from swarmpipe.runtime.errors import UserError


class LauncherInput:
    def __init__(self) -> None:
        self._file = io.FileIO(0, closefd=False)  # The lock of a buffered file would abort the interpreter's exit.
        try:
            self.options: dict[str, Any] = json.loads(self._file.readline())
        except ValueError as error:
            raise UserError(f"--launched needs options on stdin: {error}") from error
        self._is_update_due = self._is_closed = False
        self._on_update: Callable[[], None] = lambda: None
        self._on_close: Callable[[], None] = lambda: None
        threading.Thread(target=self._read_lines, daemon=True).start()

    def set_handlers(self, on_update: Callable[[], None], on_close: Callable[[], None]) -> None:
        """They also get the earlier requests. They may run in another thread, and more than once."""
        self._on_update, self._on_close = on_update, on_close
        self._call_handlers()

    def _call_handlers(self) -> None:
        if self._is_update_due:
            self._on_update()
        if self._is_closed:
            self._on_close()

    def _read_lines(self) -> None:
        while self._file.readline():
            self._is_update_due = True
            self._call_handlers()
        self._is_closed = True
        self._call_handlers()
