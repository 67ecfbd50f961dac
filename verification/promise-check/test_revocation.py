"""The checks of a revoked key, on the maker's two orders."""

import protocol as p
from binary_check import BinarySessionCheck
from example_history import STREAM, HistoryTestCase, create_record
from recording import RECEIVED, SENT
from revocation import KEY_REVOKED, Revocation, check_revocation
from test_binary_check import create_login_accepted, create_session_records

DISCONNECT = create_record(RECEIVED, p.DISCONNECT, bytes([p.DISCONNECT_KEY_REVOKED, 0]), p.encode_string(""))


class RevocationTest(HistoryTestCase):
    def setUp(self):
        super().setUp()
        self.revocation, self.records = Revocation(request_time=0, response_time=2), create_session_records(1)

    def append_outcome(self, outcome, seconds):
        self.stream.append(outcome._replace(sequence=len(self.stream) + 1, timestamp_nanos=seconds * 10**9))

    def cancel_orders(self, acks=STREAM[2:4]):
        for ack in acks:
            self.append_outcome(ack._replace(outcome_type=p.CANCELLED, reason=KEY_REVOKED, remaining_quantity=0), 1)

    def check_clients(self, streams, findings):
        findings.violation_counts.clear()  # The appended outcomes have only the fields that these checks read.
        check_revocation(self.check_session(BinarySessionCheck, 1, self.records, streams).session, streams, findings)

    def test_disconnect_and_undelivered_cancellations_are_correct(self):
        self.cancel_orders()
        self.records.append(DISCONNECT)
        self.assert_no_violation()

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
