"""Decodes the recording of a binary session for its check."""
import struct

import protocol as p
from session_check import NumberedSessionCheck
from text_identifiers import NO_TEXTS, apply_numbers, decode_texts


class BinarySessionCheck(NumberedSessionCheck):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.sent_texts = {}  # By request sequence.

    def add_sent_message(self, frame):
        template_id, block, rest = p.split_frame(frame)
        if template_id in p.COMMANDS:
            request_sequence, command = p.decode_command(template_id, block)
            if rest:
                self.sent_texts[request_sequence] = texts = decode_texts(rest)
                command = apply_numbers(command, texts)
            self.add_command(request_sequence, command)
        elif template_id == p.LOGIN:
            self.start_login()
        elif template_id == p.REPLAY_SINCE:
            self.start_replay(*struct.unpack_from("<q", block))

    def add_received_message(self, frame):
        template_id, block, rest = p.split_frame(frame)
        if template_id == p.EXECUTION_REPORT:
            emitter, outcome = p.EMITTER.unpack_from(block), p.decode_outcome(block, p.EMITTER.size)
            self.add_report(*emitter, outcome)
            self.check_texts(emitter[0], outcome, decode_texts(rest) if rest else NO_TEXTS)
        elif template_id == p.REFUSAL:
            self.add_refusal(*struct.unpack_from("<qBB", block))
        elif template_id == p.LOGIN_ACCEPTED:
            self.complete_resume(p.decode_cursors(rest))
        elif template_id == p.DISCONNECT:
            self.check_disconnect(block[0], block[1], block[0] == p.DISCONNECT_SUPERSEDED, rest[4:])

    def check_texts(self, pair_id: int, outcome: p.Outcome, texts: tuple[str, ...]) -> None:
        if texts != (published := self.streams.find_texts(pair_id, outcome)):
            self.report_violation("different_text", f"{pair_id=} {outcome} {texts=} {published=}")
        if any(texts):
            self.count_event("reports_with_text")
        if outcome.outcome_type in p.ACK_TYPES:
            sent_texts = self.sent_texts.get(outcome.request_sequence, NO_TEXTS)
            if outcome.outcome_type == p.ACCEPTED and outcome.entry_type in (p.CANCEL, p.REPLACE) and not sent_texts[0]:
                sent_texts = texts[0], sent_texts[1]  # The ack has the order's text, which the matcher checks.
            if texts != sent_texts:
                self.report_violation("not_sent", f"{pair_id=} {outcome} {texts=} {sent_texts=}")
