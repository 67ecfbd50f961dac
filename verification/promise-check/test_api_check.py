"""Which exits of a supervised process are violations."""

import random
import tempfile
import threading
import unittest
from pathlib import Path
from unittest import mock

import api_check
from findings import Findings


class SupervisorTest(unittest.TestCase):
    def count_violations(self, first_run_script: str) -> int:
        """The process runs `first_run_script`, and keeps running after its restart."""
        with tempfile.TemporaryDirectory() as name, mock.patch.object(api_check, "TOKEN_TIMEOUT_SECONDS", 0):
            directory, findings = Path(name), Findings()
            (directory / "token").write_text("old")
            supervisor = api_check.Supervisor(findings, directory / "token", random.Random(1))
            script = f"cd {name}; if mkdir first 2>/dev/null; then {first_run_script}; fi; touch restarted; exec sleep 60"
            thread = threading.Thread(target=supervisor.run_process, args=(["sh", "-c", script], directory / "log"))
            thread.start()
            while thread.is_alive() and not (directory / "restarted").exists():
                thread.join(0.01)
            supervisor.end.set()
            thread.join()
            return sum(findings.violation_counts.values())

    def test_crash(self) -> None:
        self.assertEqual(self.count_violations("echo duplicate key; exit 1"), 1)

    def test_refused_key_without_a_rotation(self) -> None:
        self.assertEqual(self.count_violations("echo AUTHENTICATION_FAILED; exit 1"), 1)

    def test_refused_key_at_a_rotation(self) -> None:
        self.assertEqual(self.count_violations("echo AUTHENTICATION_FAILED; echo new >token; exit 1"), 0)
