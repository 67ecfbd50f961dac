"""The checks of a login with ReplaySince, on the maker's chain."""

import struct

import protocol as p
from binary_check import BinarySessionCheck
from example_history import STREAM, HistoryTestCase
from recording import CLOSED, SENT
from test_binary_check import create_login_accepted, create_report, create_session_records


class ReplayCheckTest(HistoryTestCase):
    def setUp(self):
        super().setUp()
        self.since_nanos, self.request_time = 0, 1
        self.replayed, self.last_record = [STREAM[2], STREAM[3], STREAM[5]], create_login_accepted()

    def check_clients(self, streams, findings):
        request = SENT, self.request_time, p.encode_frame(p.REPLAY_SINCE, struct.pack("<q", self.since_nanos))
        records = [*create_session_records(1), request, *map(create_report, self.replayed), self.last_record]
        self.check_session(BinarySessionCheck, 1, records, streams)

    def test_complete_replay_is_correct(self):
        self.assert_no_violation()

    def test_first_outcome_is_omitted(self):
        del self.replayed[0]
        self.assert_violation("replay_differs")

    def test_only_an_interrupted_replay_may_end_early(self):
        self.replayed.pop()
        self.assert_violation("replay_differs")
        self.last_record = CLOSED, 1, b""
        self.assert_no_violation()

    def test_cursor_skips_outcome(self):
        self.replayed.pop()
        self.request_time = 0
        self.assert_no_violation()
        self.last_record = create_login_accepted((1, 6))
        self.assert_violation("replay_differs")

    def test_outcome_precedes_requested_time(self):
        self.since_nanos = 1
        self.assert_violation("replay_differs")
