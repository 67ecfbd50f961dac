"""The reported stalls and cutover latency."""
import unittest

import timing
from session_check import Submission


class TimingTest(unittest.TestCase):
    def test_overlapping_waits_form_one_stall(self):
        self.assertEqual([dict(start_time=1, seconds=4, session_count=2, session="b"),
                          dict(start_time=9, seconds=1, session_count=1, session="a")],
                         timing.merge_stalls([(9, 10, "a"), (1, 3, "a"), (2, 6, "b")]))

    def test_cutover_window_has_only_commands_of_its_pair(self):
        latencies = [(Submission(0, pair_id, send_time), seconds) for pair_id, send_time, seconds in (
            (1, 4.9, 1), (1, 4.995, 0.002), (1, 5.15, 0.03), (1, 5.3, 1), (2, 5, 1))]
        self.assertEqual(dict(command_count=2, p50_millis=2, p99_millis=30),
                         timing.summarize_cutover_latency(latencies, {1: [(5, 5.1)]}))
