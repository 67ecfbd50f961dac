"""The checks of the outcome stream and of binary sessions."""
import struct

import protocol as p
from binary_check import BinarySessionCheck
from example_history import END_MARKER, FIRST_REQUEST, STREAM, HistoryTestCase, create_epoch_outcome, create_record
from recording import CLOSED, RECEIVED, SENT

SUPERSEDED = create_record(RECEIVED, p.DISCONNECT, bytes([p.DISCONNECT_SUPERSEDED, 0]), p.encode_string(""))
ABANDONED_LOGIN = [create_record(SENT, p.LOGIN, b""), (CLOSED, 0.0, b"")]


def create_report(outcome, partition_id=0):
    return create_record(RECEIVED, p.EXECUTION_REPORT, p.EMITTER.pack(1, partition_id, 1 << 32) + p.OUTCOME.pack(*outcome))


def create_command(ack):
    return SENT, 0.0, p.encode_command(ack.request_sequence, p.Command(1, ack.entry_type, ack._asdict()))


def create_refusal(request_sequence, retryable=1):
    return create_record(RECEIVED, p.REFUSAL, struct.pack("<qBB", request_sequence, 3, retryable))


def create_login_accepted(*cursors):
    return create_record(RECEIVED, p.LOGIN_ACCEPTED, b"", p.encode_group(12, [struct.pack("<iq", *cursor) for cursor in cursors]))


def create_session_records(session_id):
    """Returns LoginAccepted, then the session's commands, then its reports."""
    chain = [outcome for outcome in STREAM if outcome.session_id == session_id]
    return [create_login_accepted(), *(create_command(outcome) for outcome in chain if outcome.outcome_type == p.ACCEPTED),
            *map(create_report, chain)]


class BinaryCheckTest(HistoryTestCase):
    def setUp(self):
        super().setUp()
        self.maker, self.taker = create_session_records(1), create_session_records(2)

    def check_clients(self, streams, findings):
        self.maker_check = self.check_session(BinarySessionCheck, 1, self.maker, streams)
        self.check_session(BinarySessionCheck, 2, self.taker, streams)

    def test_correct_history(self):
        self.final_stream = [*STREAM, END_MARKER]
        self.assert_no_violation()
        self.assertEqual({(1, 3): 0, (1, 4): 0}, self.maker_check.order_login_indexes)

    def test_refusal_of_unsequenced_command_is_correct(self):
        self.taker += [create_command(STREAM[4]._replace(request_sequence=FIRST_REQUEST + 1)), create_refusal(FIRST_REQUEST + 1)]
        self.assert_no_violation()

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
        self.final_stream, self.end_sequence = STREAM[:-1], len(STREAM)
        self.assert_violation("retracted")

    def test_final_recording_ends_before_the_end_marker(self):
        self.final_stream = STREAM[:4]
        self.assertEqual({"incomplete_recording"}, self.find_violations())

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
        self.taker.append(SUPERSEDED)
        self.assert_violation("fatal_disconnect")

    def test_session_without_commands(self):
        del self.taker[1:]
        self.assert_violation("empty_recording")

    def test_superseded_by_abandoned_login_is_correct(self):
        self.taker += [*ABANDONED_LOGIN, SUPERSEDED]
        self.assert_no_violation()

    def test_superseded_twice_by_one_abandoned_login(self):
        self.taker += [*ABANDONED_LOGIN, SUPERSEDED, SUPERSEDED]
        self.assert_violation("fatal_disconnect")

    def test_resume_skips_report(self):
        self.maker[-1] = create_login_accepted((1, 6))
        self.assert_violation("broken_chain")
