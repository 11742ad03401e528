"""Operators who pay by the manual while the lab fails, and whose commands are killed at random times."""

import random
import threading
import time
from itertools import count
from pathlib import Path

from benchmarks.independent_check.lab import RECOVERY_TIMEOUT_S

OPERATOR_COUNT = 2


class Payouts:
    """An operator pays each file that appears, whatever the exit status of its command."""

    def __init__(self, lab):
        self.lab, self.file_indices, self.numbers = lab, count(), {}  # numbers has that of each path
        self.stop_event, self.threads, self.duration_s = threading.Event(), [], 2.0

    def create_path(self):
        return Path(f"payouts/{next(self.file_indices)}.csv")

    def record_file(self, path, **fields):
        with self.lab.command_lock:
            if path.exists():
                self.lab.record_event("payout_file", text=(text := path.read_text()), path=str(path), **fields)
                if len(lines := text.splitlines()) > 1:
                    self.numbers[path] = int(lines[1].split(",")[lines[0].split(",").index("payout")])

    def make_payout(self, options="", minimum=0, kill_probability=0.0):
        """Repeat the command until it succeeds, or refuses to overwrite its own file."""
        path, start_time, budget = self.create_path(), time.time(), random.randrange(1000, 9000)
        command = f"ledger payout lab --budget {budget} --currency USD --minimum {minimum} --output {path} {options}"
        while self.lab.is_running:
            is_killed, attempt_time = random.random() < kill_probability, time.time()
            result = self.lab.run_command(command, self.duration_s * random.uniform(0.7, 1.1) if is_killed else 90)
            self.record_file(path, start_time=start_time, budget=budget, minimum=minimum)
            if not result.returncode:
                self.duration_s = min(time.time() - attempt_time, 1.5 * self.duration_s)
            if not result.returncode or "must be a new file" in result.stderr:
                return
            if time.time() > start_time + 3 * RECOVERY_TIMEOUT_S:
                raise TimeoutError(f"{command=} keeps failing: {result.stderr}")
            time.sleep(random.uniform(0, 2))

    def reprint_payout(self, number):
        path = self.create_path()
        self.lab.run_command(f"ledger payout lab --reprint {number} --output {path}")
        self.record_file(path)

    def pay_repeatedly(self):
        while not self.stop_event.wait(random.uniform(0, 8)) and self.lab.is_running:
            self.make_payout(minimum=random.choice((0, 0, 400)), kill_probability=0.5)
            if self.numbers and random.random() < 0.3:
                self.reprint_payout(random.choice(list(self.numbers.values())))

    def start_operators(self):
        self.stop_event.clear()
        self.threads = [threading.Thread(target=self.pay_repeatedly, daemon=True) for _ in range(OPERATOR_COUNT)]
        for thread in self.threads:
            thread.start()

    def stop_operators(self):
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def get_latest_path(self):
        return max(self.numbers, key=self.numbers.get)
