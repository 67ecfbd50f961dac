"""The limit on a session's wait while no fault is in effect."""

from __future__ import annotations

import tempfile
import unittest
from pathlib import Path

from binary_check import BinarySessionCheck
from example_history import END_TIME, PAIR, describe_session
from findings import Findings
from recording import CLOSED, RETURNED, Manifest
from stall_check import append_fault_interval, check_stalls, read_fault_intervals
from stream_check import Streams
from test_binary_check import create_login_accepted


class StallCheckTest(unittest.TestCase):
    def count_violations(self, start_time: float, end_time: float, *fault_intervals: tuple[float, float]) -> int:
        findings = Findings()
        with tempfile.TemporaryDirectory() as directory:
            for interval in fault_intervals:
                append_fault_interval(Path(directory), *interval)
            check_stalls([(start_time, end_time, "session")], read_fault_intervals(Path(directory)), findings)
        return findings.violation_counts["stall_without_fault"]

    def list_stalls(self, *directions_and_times: tuple[int, float]) -> list[tuple[float, float]]:
        """The session logs in at time 1, and has no later login."""
        streams = Streams(Findings())
        streams.check_streams([1])
        check = BinarySessionCheck(describe_session(1), Manifest([PAIR], [], END_TIME), streams, streams.findings)
        login_direction, _, login = create_login_accepted()
        check.check_records([(login_direction, 1, login), *((*record, b"") for record in directions_and_times)])
        return check.stalls

    def test_reports_stall_that_outlasts_its_fault(self) -> None:
        self.assertEqual(1, self.count_violations(100, 121.8, (100, 109)))
        self.assertEqual(1, self.count_violations(100, 114.1, (100, 109)))

    def test_accepts_stall_that_ends_within_the_limit_after_its_fault(self) -> None:
        self.assertEqual(0, self.count_violations(100, 135, (0, 1), (100, 130), (200, 201)))

    def test_reports_stall_without_any_fault(self) -> None:
        self.assertEqual(1, self.count_violations(100, 106))

    def test_reports_stall_before_or_between_faults(self) -> None:
        self.assertEqual(1, self.count_violations(100, 110, (106, 110)))
        self.assertEqual(1, self.count_violations(100, 110, (108, 110), (100, 102)))

    def test_accepts_stall_across_consecutive_or_nested_faults(self) -> None:
        self.assertEqual(0, self.count_violations(100, 120, (100, 110), (101, 102), (112, 118)))

    def test_reports_stall_that_outlasts_many_faults_at_short_intervals(self) -> None:
        self.assertEqual(1, self.count_violations(100, 121.8, *((100 + 3 * index, 102 + 3 * index) for index in range(8))))

    def test_counts_resume_that_never_completes(self) -> None:
        self.assertEqual([(2, 30)], self.list_stalls((CLOSED, 2), (CLOSED, 30)))

    def test_ignores_final_absence(self) -> None:
        self.assertEqual([], self.list_stalls((CLOSED, 2), (RETURNED, 30)))
