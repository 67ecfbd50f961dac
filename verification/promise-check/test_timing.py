"""The reported stalls and cutover latency."""
import unittest

import timing
from binary_check import BinarySessionCheck
from example_history import END_TIME, PAIR, STREAM, describe_session
from findings import Findings
from recording import CLOSED, RETURNED, Manifest
from session_check import Submission
from stream_check import Streams
from test_binary_check import create_command, create_login_accepted, create_refusal


class TimingTest(unittest.TestCase):
    def test_stalls_include_resumes_and_exclude_absences(self):
        streams = Streams(Findings())
        streams.check_streams([1])
        check = BinarySessionCheck(describe_session(1), Manifest([PAIR], [], END_TIME), streams, streams.findings)
        login, closed, returned = create_login_accepted(), (CLOSED, 0, b""), (RETURNED, 0, b"")
        records = {1: login, 2: create_command(STREAM[2]), 4: create_refusal(STREAM[2].request_sequence),
                   5: closed, 8: login, 9: closed, 15: returned, 15.1: login}
        check.check_records((direction, unix_time, payload) for unix_time, (direction, _, payload) in records.items())
        self.assertEqual([(2, 4), (5, 8)], check.stalls)

    def test_overlapping_waits_form_one_stall(self):
        self.assertEqual([dict(start_time=1, seconds=4, wait_count=2, session="b"),
                          dict(start_time=9, seconds=1, wait_count=1, session="a")],
                         timing.merge_stalls([(9, 10, "a"), (1, 3, "a"), (2, 6, "b")]))

    def test_close_events_form_one_group(self):
        self.assertEqual([dict(start_time=1, seconds=3, pair_ids=[1, 2, 1]), dict(start_time=9, seconds=0, pair_ids=[3])],
                         timing.group_pair_events([(9, 3), (1, 1), (4, 1), (2.5, 2)]))

    def test_cutover_window_has_only_commands_of_its_pair(self):
        latencies = [(Submission(0, pair_id, send_time), seconds) for pair_id, send_time, seconds in (
            (1, 4.9, 1), (1, 4.995, 0.002), (1, 5.15, 0.03), (1, 5.3, 1), (2, 5, 1))]
        self.assertEqual(dict(command_count=2, p50_millis=2, p99_millis=30),
                         timing.summarize_cutover_latency(latencies, {1: [(5, 5.1)]}))
