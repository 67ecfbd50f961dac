#!/usr/bin/env python3
"""Checks recordings of record.py against the promises in README.md. Exits with 1 on a violation."""
import argparse
import json
import struct
from collections import Counter, defaultdict, deque
from dataclasses import dataclass, field
from pathlib import Path

import protocol as p
from matcher import Matcher

ACK_TYPES = (p.ACCEPTED, p.REJECTED)
UNCHAINED_TYPES = (p.CONTROL, p.SESSION_SUPERSEDED)
MAX_EXAMPLE_COUNT = 5
MIN_STALL_SECONDS = 1
# Reports of entries this close to the end of a session's recording may still have been in flight.
DELIVERY_TIMEOUT_SECONDS = 3


@dataclass
class SessionHistory:
    end_time: float
    session_id: int = 0
    account_id: int = 0
    commands: dict = field(default_factory=dict)
    refused: set = field(default_factory=set)
    chain_ends: dict = field(default_factory=dict)


class Checker:
    """Call add_subscriber for every subscriber, then add_session for every session, then check_streams."""

    def __init__(self):
        self.streams = defaultdict(bytearray)
        self.emitters, self.sessions = {}, {}
        self.counts, self.violation_counts, self.examples = Counter(), Counter(), defaultdict(list)
        self.stalls = []

    def report_violation(self, kind, detail):
        self.violation_counts[kind] += 1
        if len(self.examples[kind]) < MAX_EXAMPLE_COUNT:
            self.examples[kind].append(detail)

    def check_emitter(self, block):
        """Returns the frame's pairId."""
        pair_id, partition_id, epoch = p.EMITTER.unpack_from(block)
        if (first_partition_id := self.emitters.setdefault((pair_id, epoch), partition_id)) != partition_id:
            self.report_violation("two_emitters", f"{pair_id=} {epoch=} {first_partition_id=} {partition_id=}")
        return pair_id

    def get_published_bytes(self, pair_id, sequence):
        return self.streams[pair_id][(sequence - 1) * p.OUTCOME.size:sequence * p.OUTCOME.size]

    def check_disconnect(self, name, block, rest, abandoned_login_count=0):
        reason, retryable = block[:2]
        self.counts[f"disconnect_reason_{reason}"] += 1
        if not retryable and not (reason == p.DISCONNECT_SUPERSEDED and abandoned_login_count > 0):
            self.report_violation("fatal_disconnect", f"{name} {reason=} text={rest[4:]!r}")

    def add_subscriber(self, name, records):
        """Returns the last sequence that the subscriber received on each pair."""
        cursors = Counter()
        for direction, _, payload in records:
            if direction != p.RECEIVED:
                continue
            template_id, block, rest = p.split_frame(payload)
            if template_id == p.DISCONNECT:
                self.check_disconnect(name, block, rest)
            elif template_id == p.STREAM_OUTCOMES:
                pair_id = self.check_emitter(block)
                stream = self.streams[pair_id]
                for data in p.decode_group(rest):
                    data, sequence = data[:p.OUTCOME.size], struct.unpack_from("<q", data, 68)[0]
                    self.counts["feed_deliveries"] += 1
                    if sequence != cursors[pair_id] + 1:
                        self.report_violation("stream_gap", f"{name} {pair_id=} {sequence=} after {cursors[pair_id]}")
                    cursors[pair_id] = sequence
                    if len(stream) == (sequence - 1) * p.OUTCOME.size:
                        stream += data
                    elif self.get_published_bytes(pair_id, sequence) != data:
                        self.report_violation("different_content", f"{name} {pair_id=} {sequence=}")
        return cursors

    def check_complete(self, name, cursors, expected_lengths):
        for pair_id, length in expected_lengths.items():
            if cursors[pair_id] < length:
                self.report_violation("retracted", f"{name} {pair_id=} ends at {cursors[pair_id]}, expected {length}")

    def get_stream_lengths(self):
        return {pair_id: len(stream) // p.OUTCOME.size for pair_id, stream in self.streams.items()}

    def check_report(self, name, history, block):
        pair_id, outcome = self.check_emitter(block), p.decode_outcome(block, p.EMITTER.size)
        self.counts["session_reports"] += 1
        published = self.get_published_bytes(pair_id, outcome.sequence)
        if published != block[p.EMITTER.size:p.EMITTER.size + p.OUTCOME.size]:
            self.report_violation("different_content" if published else "lost_outcome", f"{name} {pair_id=} {outcome}")
        chain_end = history.chain_ends.get(pair_id, 0)
        if outcome.previous_session_sequence != chain_end or outcome.session_id != history.session_id:
            self.report_violation("broken_chain", f"{name} {pair_id=} {chain_end=} {outcome}")
        history.chain_ends[pair_id] = outcome.sequence
        return outcome

    def add_session(self, name, records, end_time):
        history, unresolved = SessionHistory(end_time), deque()
        last_result_time = abandoned_login_count = 0
        for direction, unix_time, payload in records:
            if direction == p.EVENT:
                continue
            template_id, block, rest = p.split_frame(payload)
            resolved_sequence = None
            if template_id in p.COMMANDS:
                command = p.decode_command(template_id, block)
                history.commands[command.request_sequence] = command
                unresolved.append((command.request_sequence, unix_time))
                self.counts["commands"] += 1
            elif template_id == p.LOGIN:
                abandoned_login_count += 1
            elif template_id == p.LOGIN_ACCEPTED:
                history.session_id, history.account_id = struct.unpack_from("<ii", block)
                history.chain_ends.update(struct.unpack_from("<iq", cursor) for cursor in p.decode_group(rest))
                abandoned_login_count -= 1
                self.counts["logins"] += 1
                self.report_unresolved(name, unresolved)
            elif template_id == p.DISCONNECT:
                self.check_disconnect(name, block, rest, abandoned_login_count)
            elif template_id == p.REFUSAL:
                resolved_sequence, reason, retryable = struct.unpack_from("<qBB", block)
                history.refused.add(resolved_sequence)
                self.counts[f"refusal_reason_{reason}"] += 1
                if not retryable:
                    self.report_violation("permanent_refusal", f"{name} {resolved_sequence=} {reason=}")
            elif template_id == p.EXECUTION_REPORT:
                outcome = self.check_report(name, history, block)
                if outcome.outcome_type in ACK_TYPES:
                    resolved_sequence = outcome.request_sequence
                    self.counts["acks"] += 1
            if resolved_sequence is None:
                continue
            if unresolved and unresolved[0][0] == resolved_sequence:
                wait_start = max(unresolved.popleft()[1], last_result_time)
                if unix_time - wait_start >= MIN_STALL_SECONDS:
                    self.stalls.append((wait_start, unix_time))
                last_result_time = unix_time
            else:
                self.report_violation("result_order", f"{name} {resolved_sequence=} is not the oldest unresolved command")
        self.report_unresolved(name, unresolved)
        if history.commands:
            self.sessions[history.session_id] = history
        else:
            self.report_violation("empty_recording", f"{name} sent no command")

    def report_unresolved(self, name, unresolved):
        while unresolved:
            request_sequence, send_time = unresolved.popleft()
            self.report_violation("unresolved", f"{name} {request_sequence=} {send_time=}")

    def check_origin(self, pair_id, ack, history):
        command = history.commands.get(ack.request_sequence)
        if ack.request_sequence in history.refused:
            self.report_violation("refused_but_sequenced", f"{pair_id=} {ack}")
        if (not command or (command.pair_id, command.entry_type) != (pair_id, ack.entry_type)
                or ack.account_id != history.account_id or ack._replace(**command.fields) != ack):
            self.report_violation("not_sent", f"{pair_id=} {command} {ack}")

    def check_streams(self):
        if not any(self.streams.values()):
            self.report_violation("empty_recording", "no subscriber received an outcome")
        for pair_id, stream in self.streams.items():
            self.check_commands(pair_id, iterate_outcomes(stream))
            self.check_epochs(pair_id, iterate_outcomes(stream))
            self.check_matching(pair_id, iterate_outcomes(stream))

    def check_commands(self, pair_id, outcomes):
        request_sequences = Counter()
        for outcome in outcomes:
            self.counts["outcomes"] += 1
            self.counts["trades"] += outcome.outcome_type == p.FILL and outcome.placement
            if outcome.outcome_type in UNCHAINED_TYPES:
                continue
            history = self.sessions.get(outcome.session_id)
            if outcome.outcome_type in ACK_TYPES:
                if outcome.request_sequence <= request_sequences[outcome.session_id]:
                    self.report_violation("duplicate_or_reordered", f"{pair_id=} {outcome}")
                request_sequences[outcome.session_id] = outcome.request_sequence
                if history:
                    self.check_origin(pair_id, outcome, history)
            if (history and outcome.sequence > history.chain_ends.get(pair_id, 0)
                    and outcome.timestamp_nanos / 1e9 < history.end_time - DELIVERY_TIMEOUT_SECONDS):
                self.report_violation("missed_report", f"{pair_id=} {outcome}")

    def check_epochs(self, pair_id, outcomes):
        current_epoch, seal = -1, None
        for outcome in outcomes:
            if outcome.outcome_type != p.CONTROL or outcome.entry_type not in (p.EPOCH_START, p.SEAL):
                if seal:
                    self.report_violation("entry_after_seal", f"{pair_id=} {outcome}")
                continue
            epoch, partition_id = outcome.request_sequence, outcome.price & 0xFFFFFFFF
            if epoch <= current_epoch:
                self.report_violation("epoch_order", f"{pair_id=} {current_epoch=} {outcome}")
            if self.emitters.setdefault((pair_id, epoch), partition_id) != partition_id:
                self.report_violation("two_emitters", f"{pair_id=} {epoch=} is granted to {partition_id=}")
            if outcome.entry_type == p.SEAL:
                seal = outcome
            else:
                self.counts["handoffs" if epoch & 0xFFFFFFFF else "takeovers"] += 1
                current_epoch, seal = epoch, None

    def check_matching(self, pair_id, outcomes):
        """Recovers each entry from its head outcome, and stops at the first outcome that the matcher contradicts."""
        matcher, expected = Matcher(), deque()
        for outcome in outcomes:
            if not expected and outcome.entry_sequence > matcher.entry_sequence:
                expected.extend(matcher.apply_entry(recover_entry(outcome), outcome.entry_sequence))
            expected_outcome = expected.popleft() if expected else None
            if outcome != expected_outcome:
                self.report_violation("matching", f"{pair_id=} {outcome} expected {expected_outcome}")
                return
            self.counts["matched_outcomes"] += 1

    def get_stall_intervals(self):
        """Returns (start time, seconds) of each interval in which some session waited for a result."""
        intervals = []
        for start, end in sorted(self.stalls):
            if intervals and start <= intervals[-1][1]:
                intervals[-1][1] = max(intervals[-1][1], end)
            else:
                intervals.append([start, end])
        return [(round(start, 1), round(end - start, 1)) for start, end in intervals]


def iterate_outcomes(stream):
    return map(p.Outcome._make, p.OUTCOME.iter_unpack(stream))


def recover_entry(head):
    entry = p.Outcome(*head[:5], 0, 0, 0, *head[8:17])
    if head.outcome_type == p.SESSION_SUPERSEDED:
        # The outcome omits the entry's requestSequence. Every value of an earlier generation has the same effect.
        return entry._replace(request_sequence=head.request_sequence - 1)
    return entry


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a recording with sessions")
    parser.add_argument("--final", type=Path, nargs="*", default=[], metavar="DIRECTORY",
                        help="later recordings, whose subscribers must each receive every earlier outcome again")
    arguments = parser.parse_args()
    checker = Checker()
    for path in sorted(arguments.directory.glob("subscriber-*.rec")):
        checker.add_subscriber(str(path), p.read_records(path))
    for directory in arguments.final:
        expected_lengths, paths = checker.get_stream_lengths(), sorted(directory.glob("subscriber-*.rec"))
        if not paths:
            parser.error(f"--final {directory} has no subscriber recording")
        for path in paths:
            checker.check_complete(str(path), checker.add_subscriber(str(path), p.read_records(path)), expected_lengths)
    end_time = float((arguments.directory / "end-time").read_text())
    for path in sorted(arguments.directory.glob("session-*.rec")):
        checker.add_session(str(path), p.read_records(path), end_time)
    checker.check_streams()
    print(json.dumps(dict(examples=checker.examples, stalls=checker.get_stall_intervals(), counts=checker.counts,
                          stream_lengths=checker.get_stream_lengths(), violation_counts=checker.violation_counts)))
    return int(bool(checker.violation_counts))


if __name__ == "__main__":
    raise SystemExit(main())
