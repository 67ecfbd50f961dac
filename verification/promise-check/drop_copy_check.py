"""Checks that a drop copy has exactly its account's acks and order reports, from each requested start."""

from __future__ import annotations

import struct
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable

import protocol as p
from findings import Findings
from recording import RECEIVED, SENT
from session_check import DELIVERY_TIMEOUT_SECONDS
from stream_check import Streams


class DropCopyCheck:
    """Every session of `account_id` must be a recorded one."""

    def __init__(self, account_id: int, streams: Streams, findings: Findings) -> None:
        self.account_id, self.streams, self.findings = account_id, streams, findings
        self.outcomes: dict[int, dict[int, p.Outcome]] = defaultdict(dict)
        for chains in streams.chains.values():
            for pair_id, chain in chains.items():
                self.outcomes[pair_id].update(
                    (outcome.sequence, outcome) for outcome in chain if outcome.account_id == account_id
                )
        self.sequences = {pair_id: sorted(outcomes) for pair_id, outcomes in self.outcomes.items()}
        self.next_sequences: dict[int, int] = {}
        # By pairId, until the feed names the start of a subscription from 0: the Unix time that it must cover.
        self.start_times: dict[int, float] = {}

    def check_records(self, records: Iterable[tuple[int, float, bytes]], end_time: float) -> None:
        for direction, unix_time, frame in records:
            if direction == SENT:
                self.add_sent_frame(frame, unix_time)
            elif direction == RECEIVED:
                self.add_received_frame(frame)
        if not self.next_sequences:
            self.report_violation("empty_recording", "no subscription")
        for pair_id in self.next_sequences:
            for outcome in self.find_skipped_outcomes(pair_id, 1 << 63):
                if outcome.timestamp_nanos / 1e9 < end_time - DELIVERY_TIMEOUT_SECONDS:
                    self.report_violation("drop_copy_gap", f"{pair_id=} never delivered {outcome}")

    def add_sent_frame(self, frame: bytes, unix_time: float) -> None:
        template_id, block, _ = p.split_frame(frame)
        if template_id == p.SUBSCRIBE_DROP_COPY:
            pair_id, first_sequence, age_millis = struct.unpack_from("<iqi", block)
            self.next_sequences[pair_id] = first_sequence
            self.start_times.pop(pair_id, None)
            if not first_sequence:
                self.start_times[pair_id] = unix_time - age_millis / 1000 + p.MAX_CLOCK_OFFSET_SECONDS

    def add_received_frame(self, frame: bytes) -> None:
        template_id, block, rest = p.split_frame(frame)
        if template_id == p.DROP_COPY_POSITION:
            self.advance_position(*struct.unpack_from("<iq", block))
        elif template_id == p.STREAM_OUTCOMES:
            pair_id, partition_id, epoch = p.EMITTER.unpack_from(block)
            self.streams.check_emitter(pair_id, partition_id, epoch)
            for element in p.decode_group(rest):
                self.add_outcome(pair_id, p.decode_outcome(element))
        elif template_id == p.DISCONNECT and not block[1]:
            self.report_violation("fatal_disconnect", f"reason={block[0]} text={rest[4:]!r}")

    def add_outcome(self, pair_id: int, outcome: p.Outcome) -> None:
        self.findings.counts["drop_copy_outcomes"] += 1
        if self.outcomes[pair_id].get(outcome.sequence) != outcome:
            self.report_violation("drop_copy_content", f"{pair_id=} is not in the account's chains: {outcome}")
        self.advance_position(pair_id, outcome.sequence)
        self.next_sequences[pair_id] += 1

    def advance_position(self, pair_id: int, sequence: int) -> None:
        if sequence < (next_sequence := self.next_sequences[pair_id]):
            self.report_violation("drop_copy_order", f"{pair_id=} {sequence=} is below {next_sequence=}")
        for outcome in self.find_skipped_outcomes(pair_id, sequence):
            self.report_violation("drop_copy_gap", f"{pair_id=} {sequence=} skips {outcome}")
        self.findings.counts["drop_copy_starts_by_time"] += self.start_times.pop(pair_id, None) is not None
        self.next_sequences[pair_id] = sequence

    def find_skipped_outcomes(self, pair_id: int, end_sequence: int) -> list[p.Outcome]:
        sequences, start_time = self.sequences.get(pair_id, []), self.start_times.get(pair_id, 0)
        first_index = bisect_left(sequences, self.next_sequences[pair_id])
        skipped_sequences = sequences[first_index : bisect_left(sequences, end_sequence)]
        outcomes = (self.outcomes[pair_id][sequence] for sequence in skipped_sequences)
        return [outcome for outcome in outcomes if outcome.timestamp_nanos / 1e9 >= start_time]

    def report_violation(self, kind: str, detail: str) -> None:
        self.findings.report_violation(kind, f"drop-copy-{self.account_id} {detail}")
