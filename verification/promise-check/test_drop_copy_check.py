"""The checks of the drop copy of the maker's account, whose outcomes have the sequences 3, 4 and 6."""

import struct

import protocol as p
from drop_copy_check import DropCopyCheck
from example_history import END_TIME, STREAM, HistoryTestCase, create_record, create_stream_records
from recording import RECEIVED, SENT


class DropCopyCheckTest(HistoryTestCase):
    def setUp(self):
        super().setUp()
        self.first_sequence, self.age_millis, self.position = 1, 0, 1
        self.outcomes = [STREAM[2], STREAM[3], STREAM[5]]

    def check_clients(self, streams, findings):
        request = p.encode_frame(p.SUBSCRIBE_DROP_COPY, struct.pack("<iqi", 1, self.first_sequence, self.age_millis))
        position = create_record(RECEIVED, p.DROP_COPY_POSITION, struct.pack("<iq", 1, self.position))
        records = [(SENT, 1, request), position, *create_stream_records(self.outcomes)]
        DropCopyCheck(STREAM[2].account_id, streams, findings).check_records(records, END_TIME)

    def test_complete_drop_copy_is_correct(self):
        self.assert_no_violation()

    def test_outcome_is_skipped(self):
        del self.outcomes[1]
        self.assert_violation("drop_copy_gap")

    def test_last_outcome_never_arrives(self):
        self.outcomes.pop()
        self.assert_violation("drop_copy_gap")

    def test_position_skips_outcomes(self):
        self.position, self.outcomes = 7, []
        self.assert_violation("drop_copy_gap")

    def test_start_is_later_than_requested_age(self):
        self.first_sequence, self.position, self.outcomes = 0, 7, []
        self.assert_no_violation()
        self.age_millis = 2000
        self.assert_violation("drop_copy_gap")

    def test_outcome_is_repeated(self):
        self.outcomes.append(STREAM[5])
        self.assert_violation("drop_copy_order")

    def test_outcome_is_of_another_account(self):
        self.outcomes.append(STREAM[6])
        self.assert_violation("drop_copy_content")

    def test_outcome_differs(self):
        self.outcomes[2] = STREAM[5]._replace(quantity=5)
        self.assert_violation("drop_copy_content")
