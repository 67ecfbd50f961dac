"""Decodes the recording of a binary session for its check."""
import struct

import protocol as p
from session_check import NumberedSessionCheck


class BinarySessionCheck(NumberedSessionCheck):
    def add_sent_message(self, frame):
        template_id, block, _ = p.split_frame(frame)
        if template_id in p.COMMANDS:
            self.add_command(*p.decode_command(template_id, block))
        elif template_id == p.LOGIN:
            self.start_login()
        elif template_id == p.REPLAY_SINCE:
            self.start_replay(*struct.unpack_from("<q", block))

    def add_received_message(self, frame):
        template_id, block, rest = p.split_frame(frame)
        if template_id == p.EXECUTION_REPORT:
            self.add_report(*p.EMITTER.unpack_from(block), p.decode_outcome(block, p.EMITTER.size))
        elif template_id == p.REFUSAL:
            self.add_refusal(*struct.unpack_from("<qBB", block))
        elif template_id == p.LOGIN_ACCEPTED:
            self.complete_resume(p.decode_cursors(rest))
        elif template_id == p.DISCONNECT:
            self.check_disconnect(block[0], block[1], block[0] == p.DISCONNECT_SUPERSEDED, rest[4:])
