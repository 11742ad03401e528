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
FIRST_HOP_TIMEOUT_S = 3600.0  # that a new build spends in TRIAL_STATES
TRIAL_STATES = ("connecting", "working")  # In the others, a correct build can wait for days.
FAILED_BUILD_DELAY_S = 6 * 3600.0  # Each attempt costs a drain.


def run_current_build(directory: Path, root_path: Path) -> None:
    """Repeat this command in the current build, so that a release can also fix the launcher. Return if this is it."""
    if (current := BuildDirectory(directory, root_path).get_current()) != get_own_build():
        command = current.get_command(*sys.argv[1:])
        if sys.platform == "win32":
            sys.exit(subprocess.call(command))
        os.execv(command[0], command)


def run_launcher(directory: Path, root_path: Path, options: bytes) -> int:
    """Return the exit status. options are those of `join`, as JSON."""
    builds = BuildDirectory(directory, root_path)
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
        self._rejection = ""  # why the new build is being stopped before that hop
        self._staged: ReleaseTerms | None = None  # the result of the latest check
        self._staged_digest = ""
        self._spread_fraction = random.random()
        self._start_times: dict[ReleaseTerms, float] = {}  # when each staged release first had its step
        self._failure: tuple[str, float] = ("", -math.inf)  # the digest and time of the latest fallback
        self._check: Future[ReleaseTerms | None] | None = None
        self._is_check_stale = False  # It has started before the latest child exited.
        self._check_time, self._check_step = -math.inf, -1
        self._is_outdated = False  # The lab refuses the running build.
        self._was_outdated = False  # at the latest switch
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
                if self._fallback and (exit_status or self._rejection):
                    self._return_to_fallback(self._fallback, exit_status)
                elif not exit_status and not is_update:
                    return exit_status
                elif terms := self._wait_for_release(awaits_publication=self._is_outdated and not is_update):
                    self._fallback = self._fallback or self._build
                    self._build = self._builds.get_build(terms.version, self._staged_digest)
                    self._staged, self._was_outdated, self._is_outdated = None, self._is_outdated, False
                    self._report_notice(f"switched to release {self._build.version}")
                elif not is_update or self._is_exit_requested():
                    return exit_status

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
        trial_poll_count = 0
        with subprocess.Popen(command, bufsize=0, stdin=subprocess.PIPE, stdout=sys.stdout, stderr=sys.stderr) as child:
            _send_line(child, self._options)
            while child.poll() is None:
                time.sleep(POLL_INTERVAL_S)
                status = self._files.read_status()
                self._step = max(self._step, status.step)
                self._is_outdated = status.is_outdated
                trial_poll_count += status.state in TRIAL_STATES and not status.is_outdated
                if self._fallback and not self._rejection:
                    self._rejection = self._find_rejection(status, trial_poll_count * POLL_INTERVAL_S)
                    if status.hop_count and not self._rejection:
                        self._confirm_build()
                silent_poll_count += 1
                # The file has the time. A rejected build must exit, whatever it writes.
                if progress != (progress := read_optional_text(self._files.progress)) and not self._rejection:
                    silent_poll_count = 0
                if self._fallback and silent_poll_count * POLL_INTERVAL_S > HANG_TIMEOUT_S:
                    child.kill()
                if self._is_stopping and child.stdin:
                    child.stdin.close()
                elif not self._is_exit_requested():
                    self._poll_check(OUTDATED_CHECK_INTERVAL_S if status.is_outdated else CHECK_INTERVAL_S)
                    if not is_update and (self._rejection or self._is_switch_due()):
                        is_update = True
                        _send_line(child, b"update")
        self._is_outdated = self._files.read_status().is_outdated
        return child.returncode if child.returncode >= 0 else 128 - child.returncode, is_update

    def _find_rejection(self, status: WorkerStatus, trial_duration_s: float) -> str:
        if self._builds.signed_digest != self._build.digest:
            return "was withdrawn"
        if self._was_outdated:  # The lab would refuse the fallback anyway.
            return ""
        if status.is_ahead_of_lab:
            return "was refused by the lab"
        return "timed out" if trial_duration_s > FIRST_HOP_TIMEOUT_S and not status.hop_count else ""

    def _confirm_build(self) -> None:
        if self._fallback:
            with contextlib.suppress(OSError):  # On a full disk, a later call repeats it.
                self._builds.confirm_build(self._build, self._fallback)
                self._fallback = None

    def _return_to_fallback(self, fallback: Build, exit_status: int) -> None:
        failure = self._rejection or f"exited with status {exit_status}"
        self._report_notice(
            f"release {self._build.version} {failure} before its first hop; returned to {fallback.version}"
        )
        if self._builds.signed_digest == self._build.digest:  # A withdrawn build may be published again.
            self._failure = self._build.digest, time.monotonic()
        self._build, self._fallback, self._rejection = fallback, None, ""
        self._staged, self._is_check_stale, self._is_outdated = None, True, False

    def _wait_for_release(self, awaits_publication: bool) -> ReleaseTerms | None:
        """Return a release that is due, from a check that starts now. Check once, unless awaits_publication."""
        self._staged, self._is_check_stale, self._check_time = None, True, -math.inf
        while not self._is_exit_requested():
            self._poll_check(OUTDATED_CHECK_INTERVAL_S, verifies_files=True)
            if self._staged and (self._is_outdated or self._step >= self._staged.at_step):
                return self._staged
            if self._check is None and not awaits_publication:
                break
            time.sleep(POLL_INTERVAL_S)
        return None

    def _is_switch_due(self) -> bool:
        if self._staged is None or self._step < self._staged.at_step:
            return self._staged is not None and self._is_outdated
        start_time = self._start_times.setdefault(self._staged, time.monotonic())
        return self._is_outdated or time.monotonic() >= start_time + self._spread_fraction * self._staged.spread_s

    def _poll_check(self, interval_s: float, verifies_files: bool = False) -> None:
        """Take the result of a finished check for a release, or start the next one when it is due."""
        if self._check and self._check.done():
            check, self._check, self._check_step, self._staged = self._check, None, self._step, None
            if not self._is_check_stale:
                try:
                    self._take_release(check.result())
                except UserError as error:
                    self._report_notice(str(error))
                return  # No check may run during a switch, since it could delete the new build.
        is_due = (
            time.monotonic() >= self._check_time + interval_s or self._step >= self._check_step + CHECK_INTERVAL_STEPS
        )
        if self._check is None and is_due:
            self._check, self._check_time, self._is_check_stale = Future(), time.monotonic(), False
            if verifies_files:
                self._builds.discard_verification()
            # A daemon thread, because a download must not delay the exit.
            threading.Thread(target=self._run_check, args=(self._check, self._build), daemon=True).start()

    def _run_check(self, check: Future[ReleaseTerms | None], running: Build) -> None:
        try:
            check.set_result(self._builds.stage_release(running))
        except Exception as error:  # No reply of a server may end the launcher, and with it the worker.
            check.set_exception(error if isinstance(error, UserError) else UserError(f"the check failed: {error!r}"))

    def _take_release(self, terms: ReleaseTerms | None) -> None:
        digest, (failed_digest, failure_time) = self._builds.signed_digest or "", self._failure
        is_lab_upgraded = self._is_outdated and not self._was_outdated  # It may now accept the build that has failed.
        if terms is None:
            self._report_notice(f"release {self._build.version} is current")
        elif digest != failed_digest or is_lab_upgraded or time.monotonic() > failure_time + FAILED_BUILD_DELAY_S:
            self._staged, self._staged_digest = terms, digest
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
