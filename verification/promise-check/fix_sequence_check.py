"""Checks the gateway's side of the FIX session layer, and puts its messages in MsgSeqNum order."""
import fix_protocol as fix

VARYING_TAGS = (fix.BODY_LENGTH, fix.CHECK_SUM, fix.POSS_DUP_FLAG, fix.SENDING_TIME, fix.ORIG_SENDING_TIME)


class FixSequenceCheck:
    def __init__(self, report_violation):
        self.report_violation = report_violation
        self.contents = {}  # MsgSeqNum: the message, or None for a session message or gap fill
        self.next_sequence_number, self.highest_sequence_number = 1, 0

    def add_message(self, message):
        """Returns the application messages that are now next in order."""
        content = None
        if message[fix.MSG_TYPE] not in fix.SESSION_TYPES:
            content = {tag: value for tag, value in message.items() if tag not in VARYING_TAGS}
        for sequence_number in fix.get_covered_sequence_numbers(message):
            if sequence_number == 0:
                continue  # A Logout outside the session.
            if sequence_number <= self.highest_sequence_number and message.get(fix.POSS_DUP_FLAG) != "Y":
                self.report_violation("fix_sequence_reused", f"highest={self.highest_sequence_number} {message}")
            self.highest_sequence_number = max(self.highest_sequence_number, sequence_number)
            if (original := self.contents.setdefault(sequence_number, content)) != content:
                self.report_violation("fix_resend_differs", f"{original=} {message}")
        ordered_contents = []
        while self.next_sequence_number in self.contents:
            ordered_contents.append(self.contents[self.next_sequence_number])
            self.next_sequence_number += 1
        return filter(None, ordered_contents)

    def check_complete(self, last_sequence_number):
        if self.next_sequence_number <= last_sequence_number:
            self.report_violation("fix_sequence_gap", f"MsgSeqNum={self.next_sequence_number} never arrived")
