"""The checks of a revoked key, on the maker's two orders."""

import protocol as p
from binary_check import BinarySessionCheck
from example_history import STREAM, HistoryTestCase, create_record
from recording import RECEIVED, SENT
from revocation import KEY_REVOKED, Revocation, check_revocation
from test_binary_check import create_command, create_login_accepted, create_session_records

DISCONNECT = create_record(RECEIVED, p.DISCONNECT, bytes([p.DISCONNECT_KEY_REVOKED, 0]), p.encode_string(""))


class RevocationTest(HistoryTestCase):
    def setUp(self):
        super().setUp()
        self.revocation, self.records = Revocation(request_time=0, response_time=2), create_session_records(1)

    def cancel_orders(self, acks=STREAM[2:4], seconds=1):
        for ack in acks:
            cancellation = ack._replace(outcome_type=p.CANCELLED, reason=KEY_REVOKED, remaining_quantity=0)
            self.append_outcome(cancellation, seconds)

    def check_clients(self, streams, findings):
        findings.violation_counts.clear()  # The appended outcomes have only the fields that these checks read.
        check_revocation(self.check_session(BinarySessionCheck, 1, self.records, streams).session, streams, findings)

    def test_disconnect_and_undelivered_cancellations_are_correct(self):
        self.cancel_orders()
        self.records.append(DISCONNECT)
        self.assert_no_violation()

    def assert_exempt_for_three_seconds_and_stall(self, kind):
        self.cancel_orders(seconds=4)
        self.revocation = Revocation(request_time=2.9, response_time=4)
        self.assert_no_violation()
        self.revocation = Revocation(request_time=3.1, response_time=4)
        self.assert_violation(kind)
        self.revocation = Revocation(request_time=4, response_time=4, lag_seconds=3.1)
        self.assert_no_violation()
        self.revocation = Revocation(request_time=4, response_time=4, lag_seconds=2.9)
        self.assert_violation(kind)

    def test_result_missing_before_revocation(self):
        self.records.append(create_command(STREAM[3]._replace(request_sequence=STREAM[3].request_sequence + 1)))
        self.assert_exempt_for_three_seconds_and_stall("unresolved")

    def test_report_missing_before_revocation(self):
        self.records.pop()
        self.assert_exempt_for_three_seconds_and_stall("missed_report")

    def test_order_stays_open(self):
        self.cancel_orders(STREAM[2:3])
        self.assert_violation("open_after_revocation")

    def test_order_trades_after_response(self):
        self.append_outcome(STREAM[5], 3)
        self.cancel_orders()
        self.assert_violation("active_after_revocation")

    def test_login_after_response(self):
        self.cancel_orders()
        self.records += [(SENT, 3, p.encode_frame(p.LOGIN)), create_login_accepted()]
        self.assert_violation("login_after_revocation")

    def test_valid_key_is_treated_as_revoked(self):
        self.revocation = None
        self.cancel_orders()
        self.records.append(DISCONNECT)
        self.assert_violation("unrequested_revocation")
        self.assert_violation("fatal_disconnect")
