"""The checks of FIX sessions. Messages are written as in docs/fix.md."""
from unittest import mock

import fix_protocol as fix
import protocol as p
from example_history import FIRST_REQUEST, OTHER_PAIR, STREAM, HistoryTestCase
from fix_check import FixSessionCheck
from recording import CLOSED, RECEIVED, RETURNED, SENT
from revocation import Revocation

ORDER = "55=BTC-USD|54=2|40=2|59=1|38=1.0|44=50.0"
FIRST_ACK = f"< 35=8|34=2|11=a|37=1-3|17=1-3|150=0|39=0|{ORDER}|151=1|14=0|6=0"
SECOND_ACK = f"< 35=8|34=3|11=b|37=1-4|17=1-4|150=0|39=0|{ORDER}|151=1|14=0|6=0"
FILL = f"< 35=8|34=4|11=a|37=1-3|17=1-6|150=F|39=1|{ORDER}|31=50|32=0.4|851=1|151=0.6|14=0.4|6=50"
STATUS_REQUEST = "> 35=H|11=a|790=s|55=BTC-USD|54=2"
STATUS = "< 35=8|34=5|11=a|790=s|150=I|39=1|151=0.6|14=0.4|6=50"
MASS_STATUS_REQUEST = "> 35=AF|584=m|585=7"
FIRST_LISTED = "< 35=8|34=5|584=m|11=a|37=1-3|150=I|39=1|151=0.6|14=0.4|6=50"
SECOND_LISTED = "< 35=8|34=6|584=m|11=b|37=1-4|150=I|39=0|151=1|14=0|6=0|911=2|912=Y"
MASS_CANCEL_REFUSAL = "< 35=r|11=m|530=7|531=0|58=NOT_SEQUENCED retryable=true"


def encode_record(line, unix_time=0.0):
    message = dict(field.split("=", 1) for field in line[2:].split("|"))
    return SENT if line[0] == ">" else RECEIVED, unix_time, fix.encode_message(message)


class FixCheckTest(HistoryTestCase):
    def setUp(self):
        super().setUp()
        self.lines = ["> 35=A", "< 35=A|34=1", f"> 35=D|11=a|{ORDER}|7928=T", f"> 35=D|11=b|{ORDER}|7928=T",
                      FIRST_ACK, SECOND_ACK, FILL]
        self.later_records = []

    def check_clients(self, streams, findings):
        records = [encode_record(line) for line in self.lines] + self.later_records
        self.check_session(FixSessionCheck, 1, records, streams)

    def test_correct_history(self):
        self.lines += [STATUS_REQUEST, STATUS]
        self.assert_no_violation()

    def test_gap_closed_by_resend_is_correct(self):
        self.lines[-2:] = ["< 35=A|34=5", SECOND_ACK + "|43=Y", FILL + "|43=Y", "< 35=4|34=5|43=Y|123=Y|36=6"]
        self.assert_no_violation()

    def test_refusal_of_unsequenced_order_is_correct(self):
        self.lines += [f"> 35=D|11=c|{ORDER}", "< 35=8|34=5|11=c|150=8|58=NOT_SEQUENCED retryable=true"]
        self.assert_no_violation()

    def test_gap_stays_open(self):
        self.lines.append("< 35=0|34=6")
        self.assert_violation("fix_sequence_gap")

    def test_gap_is_exempt_only_in_last_three_seconds_of_revoked_key(self):
        self.lines.append("< 35=0|34=6")
        self.revocation = Revocation(request_time=2.9, response_time=4)
        self.assert_no_violation()
        self.revocation = Revocation(request_time=3.1, response_time=4)
        self.assert_violation("fix_sequence_gap")

    def test_mass_cancel_for_all_pairs_needs_each_pairs_report(self):
        self.pairs.append(OTHER_PAIR)
        self.lines += ["> 35=q|11=m|530=7", MASS_CANCEL_REFUSAL + "|34=5|55=BTC-USD"]
        self.assert_violation("unresolved")
        self.lines.append(MASS_CANCEL_REFUSAL + "|34=6|55=ETH-USD")
        self.assert_no_violation()

    def test_complete_mass_status_is_correct(self):
        self.lines += [MASS_STATUS_REQUEST, FIRST_LISTED + "|911=2", SECOND_LISTED]
        self.assert_no_violation()

    def test_mass_status_times_out_after_first_report(self):
        self.lines.append(MASS_STATUS_REQUEST)
        self.later_records = [encode_record(FIRST_LISTED + "|911=2", 7), encode_record("< 35=0|34=6", 14.9)]
        self.assert_no_violation()
        self.later_records.append(encode_record("< 35=0|34=7", 15.1))
        self.assert_violation("fix_mass_status_incomplete")

    def test_mass_status_timeout_excludes_read_pause_and_closed_connection(self):
        self.lines.append(MASS_STATUS_REQUEST)
        heartbeat = encode_record("< 35=0|34=5", 9)
        self.later_records = [heartbeat]
        self.assert_violation("fix_mass_status_incomplete")
        for direction in RETURNED, CLOSED:
            self.later_records = [(direction, 4, b""), heartbeat]
            self.assert_no_violation()

    def test_mass_status_waits_for_earlier_answer(self):
        self.lines += [STATUS_REQUEST, MASS_STATUS_REQUEST]
        self.later_records = [encode_record("< 35=0|34=5", 9), encode_record(STATUS.replace("34=5", "34=6"), 10)]
        self.assert_no_violation()

    def test_later_answer_precedes_end_of_mass_status(self):
        self.lines += [MASS_STATUS_REQUEST, STATUS_REQUEST, FIRST_LISTED + "|911=2", STATUS.replace("34=5", "34=6")]
        self.assert_violation("fix_mass_status_incomplete")
        self.lines[-2] = "< 35=j|34=5|372=AF|379=m|58=PAIR_UNAVAILABLE retryable=true"
        self.assert_no_violation()

    def test_mass_status_omits_open_order(self):
        self.lines += [MASS_STATUS_REQUEST, FIRST_LISTED + "|911=1|912=Y"]
        self.assert_violation("fix_mass_status_differs")

    def test_mass_status_lists_unknown_order(self):
        self.lines += [MASS_STATUS_REQUEST, FIRST_LISTED.replace("37=1-3", "37=1-9") + "|911=3"]
        self.assert_violation("fix_mass_status_differs")

    def test_sequence_number_is_reused(self):
        self.lines.append("< 35=A|34=1")
        self.assert_violation("fix_sequence_reused")

    def test_resent_message_differs(self):
        self.lines.append(FILL.replace("32=0.4", "32=0.5") + "|43=Y")
        self.assert_violation("fix_resend_differs")

    def test_gap_fill_replaces_report(self):
        self.lines.append("< 35=4|34=4|43=Y|123=Y|36=5")
        self.assert_violation("fix_resend_differs")

    def test_last_fill_not_delivered(self):
        self.lines[-1] = "< 35=4|34=4|43=Y|123=Y|36=5"
        self.assert_violation("missed_report")

    def test_fill_delivered_twice(self):
        self.lines.append(FILL.replace("34=4", "34=5"))
        self.assert_violation("broken_chain")

    def test_fill_differs_from_stream(self):
        for original, changed in (("31=50", "31=51"), ("32=0.4", "32=0.3"), ("851=1", "851=2"), ("151=0.6", "151=1"),
                                  ("14=0.4", "14=0"), ("|6=50", "|6=49"), ("39=1", "39=2"), ("11=a", "11=b")):
            with self.subTest(changed):
                self.lines[-1] = FILL.replace(original, changed)
                self.assert_violation("different_content")

    def test_acknowledged_order_missing_from_stream(self):
        del self.stream[3:]
        self.assert_violation("lost_outcome")

    def test_resent_order_executed_twice(self):
        self.stream.append(STREAM[3]._replace(request_sequence=FIRST_REQUEST + 2, sequence=8, entry_sequence=6, order_id=6))
        self.lines.append(SECOND_ACK.replace("34=3", "34=5").replace("17=1-4", "17=1-8"))
        self.assert_violation("result_order")

    def test_refused_order_is_sequenced(self):
        self.lines[-2] = "< 35=8|34=3|11=b|150=8|58=NOT_SEQUENCED retryable=true"
        self.assert_violation("broken_chain")

    def test_refusal_is_not_retryable(self):
        self.lines += [f"> 35=D|11=c|{ORDER}", "< 35=8|34=5|11=c|150=8|58=DUPLICATE_CL_ORD_ID retryable=false"]
        self.assert_violation("permanent_refusal")

    def test_answers_out_of_order(self):
        self.lines[2], self.lines[3] = self.lines[3], self.lines[2]
        self.assert_violation("result_order")

    def test_request_without_answer(self):
        self.lines.append(STATUS_REQUEST)
        self.assert_violation("unresolved")

    def test_sequenced_order_differs_from_request(self):
        self.lines[2] += "|18=6"
        self.assert_violation("not_sent")

    def cancel_second_order(self):
        self.stream.append(STREAM[3]._replace(entry_type=p.CANCEL, request_sequence=FIRST_REQUEST + 2, remaining_quantity=0,
                                              sequence=8, entry_sequence=6, previous_session_sequence=6))
        self.lines += ["> 35=F|11=c|41=b|55=BTC-USD|54=2", f"< 35=8|34=5|11=c|37=1-4|17=1-8|150=4|39=4|{ORDER}|151=0|14=0|6=0"]

    def test_cancel_ends_another_order(self):
        self.cancel_second_order()
        self.assert_no_violation()
        self.lines[-2] = self.lines[-2].replace("41=b", "41=a")
        self.assert_violation("not_sent")

    def test_closed_order_is_forgotten_only_after_the_retained_ids(self):
        self.cancel_second_order()
        self.lines += ["> 35=H|11=c|790=s|55=BTC-USD|54=2", "< 35=8|34=6|11=c|37=NONE|790=s|150=I|39=8|151=0|14=0|6=0"]
        self.assert_violation("fix_status_differs")
        with mock.patch("fix_check.RETAINED_ID_COUNT", 3):
            self.assert_violation("fix_status_differs")
            self.lines[-2:-2] = ["> 35=F|11=d|41=b|55=BTC-USD|54=2", "< 35=9|34=6|11=d|41=b|58=UNKNOWN_ORDER retryable=false"]
            self.lines[-1] = self.lines[-1].replace("34=6", "34=7")
            self.assert_no_violation()

    def test_heartbeats_release_no_id(self):
        self.cancel_second_order()
        self.lines += [f"< 35=0|34={number}" for number in range(6, 4000)]
        self.lines += ["> 35=H|11=c|790=s|55=BTC-USD|54=2", "< 35=8|34=4000|11=c|37=NONE|790=s|150=I|39=8|151=0|14=0|6=0"]
        self.assert_violation("fix_status_differs")

    def test_status_omits_fill(self):
        self.lines += [STATUS_REQUEST, STATUS.replace("14=0.4", "14=0")]
        self.assert_violation("fix_status_differs")

    def test_open_order_is_unknown(self):
        self.lines += ["> 35=F|11=c|41=a|55=BTC-USD|54=2", "< 35=9|34=5|11=c|58=UNKNOWN_ORDER retryable=false"]
        self.assert_violation("fix_order_forgotten")

    def test_logout_is_not_retryable(self):
        self.lines.append("< 35=5|34=5|58=MsgSeqNum too low")
        self.assert_violation("fatal_disconnect")
