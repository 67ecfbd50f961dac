"""Each test changes one fact of a correct history, and asserts that the checker reports that kind of violation."""
import struct
import unittest

import protocol as p
from check import Checker
from protocol import Outcome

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


def create_record(direction, template_id, block, rest=b""):
    return direction, 0.0, p.encode_frame(template_id, block, rest)


def create_report(outcome, partition_id=0):
    return create_record(p.RECEIVED, p.EXECUTION_REPORT, p.EMITTER.pack(1, partition_id, 1 << 32) + p.OUTCOME.pack(*outcome))


def create_command(ack):
    return p.SENT, 0.0, p.encode_command(10, ack.request_sequence, 1, ack.side, ack.order_type, 0, ack.client_order_id,
                                         ack.price, ack.quantity)


def create_refusal(request_sequence, retryable=1):
    return create_record(p.RECEIVED, p.REFUSAL, struct.pack("<qBB", request_sequence, 3, retryable))


def create_stream_records(outcomes):
    group = p.encode_group(p.OUTCOME.size, [p.OUTCOME.pack(*outcome) for outcome in outcomes])
    return [create_record(p.RECEIVED, p.STREAM_OUTCOMES, p.EMITTER.pack(1, 0, 1 << 32), group)]


def create_session_records(session_id):
    """Returns LoginAccepted, then the session's commands, then its reports."""
    chain = [outcome for outcome in STREAM if outcome.session_id == session_id]
    login = struct.pack("<iiiqi", session_id, session_id + 10, 1, FIRST_REQUEST, 100)
    return [create_record(p.RECEIVED, p.LOGIN_ACCEPTED, login, p.encode_group(12, [])),
            *(create_command(outcome) for outcome in chain if outcome.outcome_type == p.ACCEPTED),
            *map(create_report, chain)]


class CheckerTest(unittest.TestCase):
    def setUp(self):
        self.stream, self.final_stream = list(STREAM), None
        self.maker, self.taker = create_session_records(1), create_session_records(2)

    def find_violations(self):
        checker = Checker()
        checker.add_subscriber("first", create_stream_records(self.stream))
        if self.final_stream is not None:
            lengths = checker.get_stream_lengths()
            checker.check_complete("final", checker.add_subscriber("final", create_stream_records(self.final_stream)), lengths)
        checker.add_session("maker", self.maker, 100)
        checker.add_session("taker", self.taker, 100)
        checker.check_streams()
        return set(checker.violation_counts)

    def assert_violation(self, kind):
        self.assertIn(kind, self.find_violations())

    def test_correct_history(self):
        self.final_stream = STREAM
        self.assertEqual(set(), self.find_violations())

    def test_refusal_of_unsequenced_command_is_correct(self):
        self.taker += [create_command(STREAM[4]._replace(request_sequence=FIRST_REQUEST + 1)), create_refusal(FIRST_REQUEST + 1)]
        self.assertEqual(set(), self.find_violations())

    def test_acknowledged_order_missing_from_stream(self):
        del self.stream[4:]
        self.assert_violation("lost_outcome")

    def test_command_applied_twice(self):
        self.stream.append(STREAM[4]._replace(sequence=8, entry_sequence=6))
        self.assert_violation("duplicate_or_reordered")

    def test_commands_sequenced_out_of_order(self):
        self.stream[2] = STREAM[2]._replace(request_sequence=FIRST_REQUEST + 2)
        self.assert_violation("duplicate_or_reordered")

    def test_gap_in_stream(self):
        del self.stream[3]
        self.assert_violation("stream_gap")

    def test_second_subscriber_receives_other_content(self):
        self.final_stream = [*STREAM[:6], STREAM[6]._replace(timestamp_nanos=1)]
        self.assert_violation("different_content")

    def test_session_receives_other_content(self):
        self.taker[-1] = create_report(STREAM[6]._replace(price=99))
        self.assert_violation("different_content")

    def test_later_stream_is_shorter(self):
        self.final_stream = STREAM[:4]
        self.assert_violation("retracted")

    def test_trade_ignores_time_priority(self):
        self.stream[5] = STREAM[5]._replace(order_id=4, client_order_id=2)
        self.assert_violation("matching")

    def test_trade_ignores_price_priority(self):
        self.stream[3] = STREAM[3]._replace(price=99)
        self.assert_violation("matching")

    def test_two_partitions_emit_in_one_epoch(self):
        self.taker[-1] = create_report(STREAM[6], partition_id=1)
        self.assert_violation("two_emitters")

    def test_emitter_is_not_the_epoch_owner(self):
        self.stream[0] = create_epoch_outcome(p.EPOCH_START, 1, 1 << 32, 1)
        self.assert_violation("two_emitters")

    def test_epoch_starts_twice(self):
        self.stream.append(create_epoch_outcome(p.EPOCH_START, 8, 1 << 32, 0))
        self.assert_violation("epoch_order")

    def test_entry_after_seal(self):
        self.stream += [create_epoch_outcome(p.SEAL, 8, (1 << 32) + 1, 1), STREAM[1]._replace(sequence=9, entry_sequence=9)]
        self.assert_violation("entry_after_seal")

    def test_command_without_result(self):
        self.taker.append(create_command(STREAM[4]._replace(request_sequence=FIRST_REQUEST + 1)))
        self.assert_violation("unresolved")

    def test_resume_completes_before_result(self):
        self.taker.insert(2, self.taker[0])
        self.assert_violation("unresolved")

    def test_results_out_of_order(self):
        self.maker[3], self.maker[4] = self.maker[4], self.maker[3]
        self.assert_violation("result_order")

    def test_fill_precedes_ack(self):
        self.taker[2], self.taker[3] = self.taker[3], self.taker[2]
        self.assert_violation("broken_chain")

    def test_fill_delivered_twice(self):
        self.maker.append(self.maker[-1])
        self.assert_violation("broken_chain")

    def test_last_fill_not_delivered(self):
        self.maker.pop()
        self.assert_violation("missed_report")

    def test_refused_command_is_sequenced(self):
        self.taker[2:] = [create_refusal(FIRST_REQUEST)]
        self.assert_violation("refused_but_sequenced")

    def test_refusal_is_not_retryable(self):
        self.taker[2:] = [create_refusal(FIRST_REQUEST, retryable=0)]
        self.assert_violation("permanent_refusal")

    def test_sequenced_command_differs_from_sent_command(self):
        self.taker[1] = create_command(STREAM[4]._replace(quantity=5))
        self.assert_violation("not_sent")

    def test_superseded_without_abandoned_login(self):
        self.taker.append(create_record(p.RECEIVED, p.DISCONNECT, bytes([p.DISCONNECT_SUPERSEDED, 0]), p.encode_string("")))
        self.assert_violation("fatal_disconnect")

    def test_session_without_commands(self):
        del self.taker[1:]
        self.assert_violation("empty_recording")


if __name__ == "__main__":
    unittest.main()
