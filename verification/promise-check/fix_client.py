"""A FIX 4.4 initiator that keeps its sequence numbers across connections and gateways, and resends on request."""
import fix_protocol as fix
import protocol as p
from client import Trader
from connection import SILENCE_TIMEOUT_SECONDS, FixConnection

LOGON_TIMEOUT_SECONDS = 5
OLD_RESEND_COUNT = 50
MASS_STATUS_FRACTION = 0.001


class FixTrader(Trader):
    connection_class = FixConnection

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.sent_messages = [None]  # (MsgType, SendingTime, body), indexed by MsgSeqNum.
        self.expected_sequence_number, self.later_sequence_numbers = 1, set()
        self.has_requested_resend = False

    def transmit_message(self, message_type, sequence_number, sending_time, fields, password=None):
        message = {fix.MSG_TYPE: message_type, fix.SENDER_COMP_ID: "CHECK", fix.TARGET_COMP_ID: "BEACON",
                   fix.MSG_SEQ_NUM: sequence_number, fix.SENDING_TIME: sending_time, **fields}
        data = fix.encode_message(message)
        self.connection.send_bytes(fix.encode_message(message | {fix.PASSWORD: password}) if password else data, data)

    def send_message(self, message_type, body, password=None):
        sending_time = fix.format_current_time()
        self.sent_messages.append((message_type, sending_time, body))
        self.transmit_message(message_type, len(self.sent_messages) - 1, sending_time, body, password)

    def resend_messages(self, first, last):
        for sequence_number, (message_type, sending_time, body) in enumerate(self.sent_messages[first:last + 1], first):
            if message_type in fix.SESSION_TYPES:
                message_type, body = fix.SEQUENCE_RESET, {fix.GAP_FILL_FLAG: "Y", fix.NEW_SEQ_NO: sequence_number + 1}
            self.connection.read_until_writable()  # The gateway reads nothing until its own resend has been read.
            self.transmit_message(message_type, sequence_number, fix.format_current_time(),
                                  {fix.POSS_DUP_FLAG: "Y", fix.ORIG_SENDING_TIME: sending_time, **body})

    def request_resend(self, first, last):
        self.send_message(fix.RESEND_REQUEST, {fix.BEGIN_SEQ_NO: first, fix.END_SEQ_NO: last})

    def start_connection(self):
        self.has_requested_resend = False
        self.connection.silence_timeout_seconds = LOGON_TIMEOUT_SECONDS
        grace_fields = {fix.CANCEL_GRACE_MILLIS: self.grace_millis} if self.grace_millis else {}
        self.send_message(fix.LOGON, {fix.ENCRYPT_METHOD: 0, fix.HEART_BT_INT: 1, **grace_fields,
                                      fix.CANCEL_ON_DISCONNECT: "NY"[self.cancel_on_disconnect]}, self.api_key)

    def is_recovering(self):
        return super().is_recovering() or bool(self.later_sequence_numbers)

    def send_heartbeat(self):
        if self.next_send_time:
            self.send_message(fix.HEARTBEAT, {})

    def send_command(self):
        command, target = self.workload.create_command(needs_new_ids=True)
        body = fix.encode_request(command, target, self.workload.draw_id(), self.pairs[command.pair_id])
        if command.entry_type == p.MASS_CANCEL and self.should_use_all_pairs():
            del body[fix.SYMBOL]
            body[fix.MASS_CANCEL_REQUEST_TYPE] = fix.ALL_PAIRS
        self.add_unresolved(fix.get_request_key(body))
        self.send_message(fix.REQUEST_TYPES[command.entry_type], body)
        if self.random.random() < MASS_STATUS_FRACTION:
            self.send_message(fix.MASS_STATUS_REQUEST,
                              {fix.MASS_STATUS_REQ_ID: self.workload.draw_id(), fix.MASS_STATUS_REQ_TYPE: fix.ALL_PAIRS})
        if self.random.random() < 0.001 and self.expected_sequence_number > OLD_RESEND_COUNT + 1:
            # The checker compares these copies with the originals.
            first = self.random.randrange(1, self.expected_sequence_number - OLD_RESEND_COUNT)
            self.request_resend(first, first + OLD_RESEND_COUNT - 1)

    def handle_message(self, data):
        message = fix.decode_message(data)
        self.later_sequence_numbers.update(
            number for number in fix.get_covered_sequence_numbers(message) if number >= self.expected_sequence_number)
        while self.expected_sequence_number in self.later_sequence_numbers:
            self.later_sequence_numbers.remove(self.expected_sequence_number)
            self.expected_sequence_number += 1
        self.resolve_command(fix.get_request_key(message))
        message_type = message[fix.MSG_TYPE]
        if message_type == fix.LOGON:
            self.connection.silence_timeout_seconds = SILENCE_TIMEOUT_SECONDS
            self.start_trading()
        elif message_type == fix.LOGOUT:
            raise ConnectionError("the gateway sent Logout")
        elif message_type == fix.TEST_REQUEST:
            self.send_message(fix.HEARTBEAT, {fix.TEST_REQ_ID: message[fix.TEST_REQ_ID]})
        elif message_type == fix.RESEND_REQUEST:
            self.resend_messages(int(message[fix.BEGIN_SEQ_NO]), int(message[fix.END_SEQ_NO]) or len(self.sent_messages))
        if self.later_sequence_numbers and not self.has_requested_resend:
            self.has_requested_resend = True
            self.request_resend(self.expected_sequence_number, 0)
