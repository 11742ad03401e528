"""Runs the worker of `--auto-update` as a child process, and replaces it with each newer signed build.

It needs only HTTP and the child's files, so it also updates a worker that crashes or whose wire version the lab
refuses. launcher_input.py has the child's side.
"""

import contextlib
import math
import os
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import Future
from pathlib import Path

from swarmpipe.protocol.releases import ReleaseTerms
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.formatting import escape_text
from swarmpipe.runtime.signals import STOP_SIGNALS
from swarmpipe.storage.files import lock_directory, write_atomically
from swarmpipe.volunteer.builds import Build, BuildDirectory, get_own_build
from swarmpipe.volunteer.state_files import VolunteerFiles, WorkerStatus, read_optional_text

POLL_INTERVAL_S = 0.25
CHECK_INTERVAL_S = 600.0
CHECK_INTERVAL_STEPS = 10  # if they take less time
OUTDATED_CHECK_INTERVAL_S = 15.0
HANG_TIMEOUT_S = 600.0  # of a build before its first hop
FAILED_BUILD_DELAY_S = 6 * 3600.0  # Each attempt costs a drain.


def run_launcher(directory: Path, root_path: Path, options: bytes) -> int:
    """Return the exit status. options are those of `join`, as JSON."""
    builds = BuildDirectory(directory, root_path)
    if (current := builds.get_current()) != get_own_build():  # so that a release can also fix the launcher
        command = current.get_command(*sys.argv[1:])
        if sys.platform == "win32":
            return subprocess.call(command)
        os.execv(command[0], command)
    certificates = Path(sys.prefix, "ssl", "cacert.pem")  # A build's OpenSSL knows only the build machine's path.
    if certificates.exists():
        os.environ.setdefault("SSL_CERT_FILE", str(certificates))
    return Launcher(directory, builds, options).run()


class Launcher:
    def __init__(self, directory: Path, builds: BuildDirectory, options: bytes) -> None:
        self._files = VolunteerFiles(directory)
        self._builds = builds
        self._options = options.replace(b"\n", b"")
        self._build = builds.get_current()
        self._fallback: Build | None = None  # until the new build has completed a hop
        self._staged: ReleaseTerms | None = None
        self._spread_fraction = random.random()
        self._start_time: float | None = None  # when the staged release first had its step
        self._failure: tuple[str, float] = ("", -math.inf)  # the version and time of the latest fallback
        self._check: Future[ReleaseTerms | None] | None = None
        self._check_time, self._check_step = -math.inf, -1
        self._step = 0  # the latest that any child has reported
        self._notice = ""
        self._is_stopping = False

    def run(self) -> int:
        """Return the exit status of the last child."""
        self._files.create_directory()
        with lock_directory(self._builds.path):
            self._files.acquire_lock().close()  # refuses a directory whose worker has no launcher
            self._files.discard_earlier_drain()
            self._install_signal_handlers()
            while True:
                exit_status, is_update = self._run_child()
                if self._is_exit_requested():
                    return exit_status
                if exit_status and self._fallback:
                    self._return_to_fallback(self._fallback, exit_status)
                    continue
                if exit_status and not is_update:
                    is_update = self._wait_for_release()
                if not is_update or self._is_exit_requested():
                    return exit_status
                if self._staged:  # It may have been withdrawn during the drain.
                    self._fallback = self._fallback or self._build
                    self._build = self._builds.get_build(self._staged.version)
                    self._staged = self._start_time = None
                    self._report_notice(f"switched to release {self._build.version}")

    def _install_signal_handlers(self) -> None:
        """A terminal or a service manager signals the child itself, which a forwarded signal would then kill."""

        def request_stop(*_: object) -> None:
            self._is_stopping = True

        signal_numbers = list(STOP_SIGNALS)
        if sys.platform != "win32":
            signal_numbers.append(signal.SIGHUP)
        for signal_number in signal_numbers:
            if signal.getsignal(signal_number) != signal.SIG_IGN:
                signal.signal(signal_number, request_stop)

    def _is_exit_requested(self) -> bool:
        return self._is_stopping or self._files.drain_request.exists()

    def _run_child(self) -> tuple[int, bool]:
        """Return its exit status, and whether it was asked to drain for an update."""
        self._files.status.unlink(missing_ok=True)
        command = self._build.get_command("volunteer", "run", "--launched", "--directory", self._files.directory.parent)
        is_update, progress, silent_poll_count = False, "", 0  # Polls, unlike a clock, omit a suspend.
        with subprocess.Popen(command, bufsize=0, stdin=subprocess.PIPE, stdout=sys.stdout, stderr=sys.stderr) as child:
            _send_line(child, self._options)
            while child.poll() is None:
                time.sleep(POLL_INTERVAL_S)
                status = self._files.read_status()
                self._step = max(self._step, status.step)
                if status.hop_count:
                    self._confirm_build()
                silent_poll_count += 1
                if progress != (progress := read_optional_text(self._files.progress)):  # It has the time.
                    silent_poll_count = 0
                if self._fallback and silent_poll_count * POLL_INTERVAL_S > HANG_TIMEOUT_S:
                    child.kill()
                if self._is_stopping and child.stdin:
                    child.stdin.close()
                elif not self._is_exit_requested():
                    self._poll_check(OUTDATED_CHECK_INTERVAL_S if status.is_outdated else CHECK_INTERVAL_S)
                    if not is_update and self._is_switch_due(status):
                        is_update = True
                        _send_line(child, b"update")
        return child.returncode if child.returncode >= 0 else 128 - child.returncode, is_update

    def _confirm_build(self) -> None:
        if self._fallback:
            with contextlib.suppress(OSError):  # On a full disk, a later call repeats it.
                self._builds.confirm_build(self._build, self._fallback)
                self._fallback = None

    def _return_to_fallback(self, fallback: Build, exit_status: int) -> None:
        self._failure, self._build, self._fallback = (self._build.version, time.monotonic()), fallback, None
        self._report_notice(
            f"release {self._failure[0]} exited with status {exit_status} before its first hop; "
            f"returned to {fallback.version}"
        )

    def _wait_for_release(self) -> bool:
        """Return whether a release may fix the child's failure. Check once, unless the lab needs a later release."""
        is_outdated, self._check_time = self._files.read_status().is_outdated, -math.inf
        while not self._is_exit_requested():
            self._poll_check(OUTDATED_CHECK_INTERVAL_S)
            if self._staged and (is_outdated or self._step >= self._staged.at_step):
                return True
            if self._check is None and not is_outdated:
                break
            time.sleep(POLL_INTERVAL_S)
        return False

    def _is_switch_due(self, status: WorkerStatus) -> bool:
        if self._staged is None or self._step < self._staged.at_step:
            self._start_time = None
            return self._staged is not None and status.is_outdated
        self._start_time = self._start_time or time.monotonic()
        delay_s = self._spread_fraction * self._staged.spread_s
        return status.is_outdated or time.monotonic() >= self._start_time + delay_s

    def _poll_check(self, interval_s: float) -> None:
        """Take the result of a finished check for a release, and start the next one when it is due."""
        if self._check and self._check.done():
            check, self._check, self._check_step = self._check, None, self._step
            try:
                self._take_release(check.result())
            except UserError as error:
                self._report_notice(str(error))
        is_due = (
            time.monotonic() >= self._check_time + interval_s or self._step >= self._check_step + CHECK_INTERVAL_STEPS
        )
        if self._check is None and is_due:
            self._check, self._check_time = Future(), time.monotonic()
            confirmed = self._fallback or self._build  # so that the result also holds after a fallback
            # A daemon thread, because a download must not delay the exit.
            threading.Thread(target=self._run_check, args=(self._check, confirmed), daemon=True).start()

    def _run_check(self, check: Future[ReleaseTerms | None], confirmed: Build) -> None:
        try:
            check.set_result(self._builds.stage_release(confirmed))
        except Exception as error:  # No reply of a server may end the launcher, and with it the worker.
            check.set_exception(error if isinstance(error, UserError) else UserError(f"the check failed: {error!r}"))

    def _take_release(self, terms: ReleaseTerms | None) -> None:
        failed_version, failure_time = self._failure
        self._staged = None
        if terms is None or not self._builds.get_build(terms.version).is_newer(self._build):
            self._report_notice(f"release {self._build.version} is current")
        elif terms.version != failed_version or time.monotonic() > failure_time + FAILED_BUILD_DELAY_S:
            self._staged = terms
            self._report_notice(
                f"release {terms.version} is ready; it starts within {terms.spread_s // 60} minutes "
                f"from step {terms.at_step} on"
            )

    def _report_notice(self, notice: str) -> None:
        if notice != self._notice:
            self._notice, text = notice, escape_text(notice)
            with contextlib.suppress(OSError):  # a full disk, or a closed terminal
                write_atomically(self._files.update_notice, [text.encode()])
                print(f"{time.strftime('%H:%M:%S')} updates  {text}", file=sys.stderr, flush=True)


def _send_line(child: subprocess.Popen[bytes], line: bytes) -> None:
    assert child.stdin is not None, "the child has a pipe as stdin"
    with contextlib.suppress(OSError):  # The child has exited.
        child.stdin.write(line + b"\n")
