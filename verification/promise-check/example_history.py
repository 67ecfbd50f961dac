"""A correct outcome stream for the tests, and a base class that checks recordings against it."""
import json
import unittest

import protocol as p
from findings import Findings
from protocol import Outcome
from recording import RECEIVED, Manifest, SessionDescription
from stream_check import Streams, check_matching

PAIR = p.Pair(1, "BTC-USD", "0.5", "0.1")
OTHER_PAIR = p.Pair(2, "ETH-USD", "0.5", "0.1")
END_TIME = 100
FIRST_REQUEST = (1 << p.GENERATION_SHIFT) + 1
SESSION_FIELDS = {1: dict(session_id=1, account_id=11), 2: dict(session_id=2, account_id=12)}


def create_order_ack(session_id, request_index, side, quantity, **fields):
    return Outcome(entry_type=p.NEW_ORDER, outcome_type=p.ACCEPTED, side=side, order_type=p.GOOD_TILL_CANCELLED,
                   request_sequence=FIRST_REQUEST + request_index, client_order_id=request_index + 1, price=100,
                   quantity=quantity, remaining_quantity=quantity, order_id=fields["entry_sequence"],
                   **SESSION_FIELDS[session_id], **fields)


def create_fill(session_id, side, **fields):
    return Outcome(entry_type=p.NEW_ORDER, outcome_type=p.FILL, side=side, order_type=p.GOOD_TILL_CANCELLED,
                   client_order_id=1, price=100, quantity=4, filled_quantity=4, entry_sequence=5,
                   **SESSION_FIELDS[session_id], **fields)


def create_epoch_outcome(entry_type, sequence, epoch, partition_id):
    return Outcome(entry_type=entry_type, outcome_type=p.CONTROL, request_sequence=epoch, price=partition_id,
                   sequence=sequence, entry_sequence=sequence)


# Session 1 rests two sell orders at one price. Session 2 buys 4 lots of the older one.
STREAM = (
    create_epoch_outcome(p.EPOCH_START, 1, 1 << 32, 0),
    Outcome(entry_type=p.PAIR_CONFIGURATION, outcome_type=p.CONTROL, request_sequence=1000, client_order_id=1,
            price=1000, quantity=10 << 32 | 10, sequence=2, entry_sequence=2),
    create_order_ack(1, 0, p.SELL, 10, placement=1, sequence=3, entry_sequence=3),
    create_order_ack(1, 1, p.SELL, 10, placement=1, sequence=4, entry_sequence=4, previous_session_sequence=3),
    create_order_ack(2, 0, p.BUY, 4, sequence=5, entry_sequence=5),
    create_fill(1, p.SELL, placement=1, order_id=3, related_id=5, remaining_quantity=6, sequence=6,
                previous_session_sequence=4),
    create_fill(2, p.BUY, order_id=5, related_id=3, sequence=7, previous_session_sequence=5),
)
END_MARKER = Outcome(entry_type=p.LIST_ORDERS, outcome_type=p.REJECTED, reason=p.REASON_NAMES.index("UNKNOWN_ORDER"),
                     session_id=3, account_id=13, request_sequence=FIRST_REQUEST, client_order_id=1, sequence=8, entry_sequence=6)


def create_record(direction, template_id, block, rest=b""):
    return direction, 0.0, p.encode_frame(template_id, block, rest)


def create_json_records(direction, *messages):
    return [(direction, 0.0, json.dumps(message).encode()) for message in messages]


def create_stream_records(outcomes):
    group = p.encode_group(p.OUTCOME.size, [p.OUTCOME.pack(*outcome) for outcome in outcomes])
    return [create_record(RECEIVED, p.STREAM_OUTCOMES, p.EMITTER.pack(1, 0, 1 << 32), group)]


def describe_session(session_id, cancel_on_disconnect=False):
    return SessionDescription(f"session-{session_id}", "test", session_id, session_id + 10, cancel_on_disconnect)


class HistoryTestCase(unittest.TestCase):
    """A test changes one fact of a correct history, and asserts that the checker reports that kind of violation."""

    def setUp(self):
        self.stream, self.final_stream, self.revocation = list(STREAM), None, None
        self.pairs, self.disabled_intervals, self.end_sequence = [PAIR], [], len(STREAM) + 1

    def append_outcome(self, outcome, seconds):
        self.stream.append(outcome._replace(sequence=len(self.stream) + 1, timestamp_nanos=seconds * 10**9))

    def check_clients(self, streams, findings):
        raise NotImplementedError

    def check_session(self, check_class, session_id, records, streams):
        session = describe_session(session_id)._replace(revocation=self.revocation, disabled_intervals=self.disabled_intervals)
        check = check_class(session, Manifest(self.pairs, [], END_TIME), streams, streams.findings)
        check.check_records(records)
        return check

    def find_violations(self):
        findings = Findings()
        streams = Streams(findings)
        streams.add_subscriber("first", create_stream_records(self.stream))
        if self.final_stream is not None:
            streams.check_end_sequences({PAIR.pair_id: self.end_sequence})
            streams.add_subscriber("final", create_stream_records(self.final_stream))
        streams.check_streams(SESSION_FIELDS)
        check_matching(streams, PAIR.pair_id, findings)
        self.check_clients(streams, findings)
        return set(findings.violation_counts)

    def assert_violation(self, kind):
        self.assertIn(kind, self.find_violations())

    def assert_no_violation(self):
        self.assertEqual(set(), self.find_violations())
