"""Assembles each pair's outcome stream from the subscribers' recordings, and checks what needs no session's recording."""
import struct
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from itertools import groupby, zip_longest
from operator import attrgetter

import protocol as p
from findings import Findings
from matcher import DELISTED, Matcher
from recording import RECEIVED
from text_identifiers import NO_TEXTS, find_texts

UNCHAINED_TYPES = (p.CONTROL, p.SESSION_SUPERSEDED)
SETTING_TYPES = (p.PAIR_CONFIGURATION, p.TRADING_STATUS, p.TRADING_RULES, p.FUNDS_RULES)
SEQUENCE_OFFSET = 68
# From an outcome to its first continuation.
MAX_CONTINUATION_DISTANCE = 3
TICK_NANOS = 100_000_000
# The trading time for which a CONTINUE_SCANS, SESSION_TIMEOUT or UNCROSS may be due.
DUE_ENTRY_TIMEOUT_SECONDS = 2
# An entry whose first delivery takes longer may have waited for a journal quorum.
MAX_COMMIT_SECONDS = 2


class Streams:
    """Call add_subscriber for every subscriber, and then check_streams, which fills the public indexes."""

    def __init__(self, findings):
        self.findings, self.data, self.emitters = findings, defaultdict(bytearray), {}
        self.deliveries = defaultdict(list)  # pairId: the last sequence and Unix time of each frame that extended the stream
        self.end_sequences = {}  # pairId: the sequence that each further subscriber must reach
        self.chains = {}  # sessionId: {pairId: its acks and order reports}
        self.active_ticks = {}  # pairId: the sorted timestamps of its entries until a delisting, divided by TICK_NANOS
        self.book_ticks = {}  # The same, of only the entries that change the book's quantities
        self.quorum_ticks = {}  # The same, without the entries that were delivered late and are no order or replace
        self.setting_changes = defaultdict(list)  # pairId: its outcomes of SETTING_TYPES
        self.handoffs = defaultdict(list)  # pairId: the Unix times of each SEAL and of the next EPOCH_START
        self.takeovers, self.gateway_losses = [], []  # The Unix time and pairId of each

    def check_emitter(self, pair_id, partition_id, epoch):
        if (first_partition_id := self.emitters.setdefault((pair_id, epoch), partition_id)) != partition_id:
            self.findings.report_violation("two_emitters", f"{pair_id=} {epoch=} {first_partition_id=} {partition_id=}")

    def get_length(self, pair_id: int) -> int:
        return len(self.data.get(pair_id, b"")) // p.OUTCOME.size

    def get_lengths(self):
        return {pair_id: self.get_length(pair_id) for pair_id in self.data}

    def get_outcome_bytes(self, pair_id, sequence):
        return self.data[pair_id][(sequence - 1) * p.OUTCOME.size:sequence * p.OUTCOME.size]

    def find_outcome(self, pair_id, sequence):
        data = self.get_outcome_bytes(pair_id, sequence)
        return p.decode_outcome(data) if data else None

    def find_texts(self, pair_id: int, outcome: p.Outcome) -> tuple[str, ...]:
        if outcome.cancel_on_disconnect <= 1:
            return NO_TEXTS
        sequences = range(outcome.sequence - MAX_CONTINUATION_DISTANCE, outcome.sequence)
        return find_texts(outcome, (self.find_outcome(pair_id, sequence) for sequence in sequences))

    def iterate_outcomes(self, pair_id):
        return map(p.Outcome._make, p.OUTCOME.iter_unpack(self.data[pair_id]))

    def find_delivery_time(self, pair_id, sequence):
        deliveries = self.deliveries[pair_id]
        return deliveries[min(bisect_left(deliveries, (sequence,)), len(deliveries) - 1)][1]

    def compute_trading_seconds(self, pair_id, start_time, end_time, ticks):
        """Returns the part of an interval of Unix times that `ticks` covers, to TICK_NANOS."""
        first_index, end_index = (bisect_right(ticks.get(pair_id, ()), unix_time * 1e9 // TICK_NANOS)
                                  for unix_time in (start_time, end_time))
        return max(0, end_index - first_index) * TICK_NANOS / 1e9

    def check_end_sequences(self, end_sequences: dict[int, float]) -> None:
        """Each end marker was sequenced after all outcomes that have been added so far."""
        for pair_id, length in self.get_lengths().items():
            if (end_sequence := end_sequences.get(pair_id, 0)) <= length:
                self.findings.report_violation("retracted", f"{pair_id=} had {length} outcomes before {end_sequence=}")
        self.end_sequences = end_sequences

    def are_complete(self) -> bool:
        return all(self.get_length(pair_id) >= sequence for pair_id, sequence in self.end_sequences.items())

    def add_subscriber(self, name, records):
        cursors = Counter()
        for direction, unix_time, payload in records:
            if direction != RECEIVED:
                continue
            template_id, block, rest = p.split_frame(payload)
            if template_id == p.DISCONNECT and not block[1]:
                self.findings.report_violation("fatal_disconnect", f"{name} reason={block[0]} text={rest[4:]!r}")
            elif template_id == p.STREAM_OUTCOMES:
                pair_id, partition_id, epoch = p.EMITTER.unpack_from(block)
                self.check_emitter(pair_id, partition_id, epoch)
                cursors[pair_id] = self.add_outcomes(name, pair_id, cursors[pair_id], p.decode_group(rest))
                if not self.deliveries[pair_id] or cursors[pair_id] > self.deliveries[pair_id][-1][0]:
                    self.deliveries[pair_id].append((cursors[pair_id], unix_time))
        for pair_id, end_sequence in self.end_sequences.items():
            if (cursor := cursors[pair_id]) < end_sequence:
                self.findings.report_violation("incomplete_recording", f"{name} {pair_id=} {cursor=} {end_sequence=}")

    def add_outcomes(self, name, pair_id, cursor, elements):
        """Returns the subscriber's new cursor."""
        stream = self.data[pair_id]
        self.findings.counts["feed_deliveries"] += len(elements)
        for element in elements:
            data, sequence = element[:p.OUTCOME.size], struct.unpack_from("<q", element, SEQUENCE_OFFSET)[0]
            if sequence != cursor + 1:
                self.findings.report_violation("stream_gap", f"{name} {pair_id=} {sequence=} after {cursor}")
            cursor = sequence
            if len(stream) == (sequence - 1) * p.OUTCOME.size:
                stream += data
            elif self.get_outcome_bytes(pair_id, sequence) != data:
                self.findings.report_violation("different_content", f"{name} {pair_id=} {sequence=}")
        return cursor

    def check_streams(self, recorded_session_ids):
        if not any(self.data.values()):
            self.findings.report_violation("empty_recording", "no subscriber received an outcome")
        self.chains = {session_id: defaultdict(list) for session_id in recorded_session_ids}
        for pair_id in self.data:
            self.check_commands(pair_id)
            self.check_epochs(pair_id)

    def check_commands(self, pair_id):
        request_sequences, ticks, book_ticks, trade_count, is_delisted = Counter(), set(), set(), 0, False
        quorum_ticks = set()
        for outcome in self.iterate_outcomes(pair_id):
            if not is_delisted:
                ticks.add(tick := outcome.timestamp_nanos // TICK_NANOS)
                if tick not in quorum_ticks and self.may_have_had_quorum(pair_id, outcome):
                    quorum_ticks.add(tick)
            if outcome.placement and outcome.outcome_type != p.OPEN_ORDER:
                book_ticks.add(outcome.timestamp_nanos // TICK_NANOS)
            if outcome.reason:
                kind = "rejected" if outcome.outcome_type == p.REJECTED else "ended"
                self.findings.counts[f"{kind}.{p.REASON_NAMES[outcome.reason]}"] += 1
            if outcome.outcome_type == p.CONTROL and outcome.entry_type in SETTING_TYPES:
                self.setting_changes[pair_id].append(outcome)
                is_delisted |= (outcome.entry_type, outcome.side) == (p.TRADING_STATUS, DELISTED)
            if outcome.outcome_type in p.ACK_TYPES:
                if outcome.request_sequence <= request_sequences[outcome.session_id]:
                    self.findings.report_violation("duplicate_or_reordered", f"{pair_id=} {outcome}")
                request_sequences[outcome.session_id] = outcome.request_sequence
                if outcome.entry_type in (p.GRANT_FUNDS, p.RECALL_FUNDS) and outcome.order_id:
                    is_repeat = outcome.order_id != outcome.entry_sequence
                    self.findings.counts["funds.repeats" if is_repeat else "funds.transfers"] += 1
            elif outcome.outcome_type == p.FILL:
                trade_count += outcome.placement
            if outcome.session_id in self.chains and outcome.outcome_type not in UNCHAINED_TYPES:
                self.chains[outcome.session_id][pair_id].append(outcome)
        self.active_ticks[pair_id], self.book_ticks[pair_id] = sorted(ticks), sorted(book_ticks)
        self.quorum_ticks[pair_id] = sorted(quorum_ticks)
        self.findings.counts.update(outcomes=self.get_length(pair_id), trades=trade_count)

    def may_have_had_quorum(self, pair_id: int, outcome: p.Outcome) -> bool:
        """An owner without a journal quorum still sequences cancels. An entry that can trade always counts."""
        delay_seconds = self.find_delivery_time(pair_id, outcome.sequence) - outcome.timestamp_nanos / 1e9
        return outcome.entry_type in (p.NEW_ORDER, p.REPLACE) or outcome.outcome_type == p.FILL or delay_seconds <= MAX_COMMIT_SECONDS

    def check_epochs(self, pair_id):
        current_epoch, seal = -1, None
        for outcome in self.iterate_outcomes(pair_id):
            if (outcome.outcome_type, outcome.entry_type) == (p.CONTROL, p.GATEWAY_LOST):
                self.gateway_losses.append((outcome.timestamp_nanos / 1e9, pair_id))
            if outcome.outcome_type != p.CONTROL or outcome.entry_type not in (p.EPOCH_START, p.SEAL):
                if seal:
                    self.findings.report_violation("entry_after_seal", f"{pair_id=} {outcome}")
                continue
            epoch, partition_id = outcome.request_sequence, outcome.price & 0xFFFFFFFF
            if epoch <= current_epoch:
                self.findings.report_violation("epoch_order", f"{pair_id=} {current_epoch=} {outcome}")
            self.check_emitter(pair_id, partition_id, epoch)
            if outcome.entry_type == p.SEAL:
                seal = outcome
                continue
            is_handoff = bool(epoch & 0xFFFFFFFF)
            self.findings.counts["handoffs" if is_handoff else "takeovers_after_seal" if seal else "takeovers"] += 1
            if not is_handoff:
                self.takeovers.append((outcome.timestamp_nanos / 1e9, pair_id))
            elif seal:
                self.handoffs[pair_id].append((seal.timestamp_nanos / 1e9, outcome.timestamp_nanos / 1e9))
            current_epoch, seal = epoch, None


def recover_entry(head):
    entry = p.Outcome(*head[:4], int(p.has_cancel_on_disconnect(head)), 0, 0, 0, *head[8:17])
    if head.outcome_type == p.SESSION_SUPERSEDED:
        # The outcome omits the entry's requestSequence. Every value of an earlier generation has the same effect.
        return entry._replace(request_sequence=head.request_sequence - 1)
    if head.outcome_type == p.ACCEPTED and head.entry_type in (p.CANCEL, p.REPLACE):
        # The ack has the order's side. An accepted entry has the same effect with and without one.
        return entry._replace(side=0)
    if (head.outcome_type, head.entry_type) == (p.ACCEPTED, p.QUERY_FUNDS):
        # The ack names the account, also if the entry gave a position.
        return entry._replace(client_order_id=0)
    return entry


class DueEntryCheck:
    """Reports an owner that goes on trading while it should append an entry of `entry_type`."""

    def __init__(self, streams: Streams, pair_id: int, findings: Findings, entry_type: int, violation_kind: str) -> None:
        self.streams, self.pair_id, self.findings = streams, pair_id, findings
        self.entry_type, self.violation_kind = entry_type, violation_kind
        self.delivery_time, self.stalled_ticks = None, set()

    def add_entry(self, head: p.Outcome, is_due: bool) -> None:
        if not is_due:
            self.delivery_time = None
        elif self.delivery_time is None or head.entry_type == self.entry_type:
            # An owner without a journal quorum still sequences entries, so only a delivery shows that it knows what is due.
            self.delivery_time, self.stalled_ticks = self.streams.find_delivery_time(self.pair_id, head.sequence), set()
        elif head.timestamp_nanos / 1e9 > self.delivery_time:
            self.stalled_ticks.add(head.timestamp_nanos // TICK_NANOS)
            if len(self.stalled_ticks) * TICK_NANOS > DUE_ENTRY_TIMEOUT_SECONDS * 1e9:
                self.findings.report_violation(self.violation_kind, f"pair_id={self.pair_id} {head}")
                self.stalled_ticks.clear()


def check_matching(streams, pair_id, findings):
    """Recovers each entry from its head outcome, and stops at the first outcome that the matcher contradicts."""
    matcher, last_sequence = Matcher(), streams.get_length(pair_id)
    scan_check, timeout_check, uncross_check = (DueEntryCheck(streams, pair_id, findings, *kind) for kind in (
        (p.CONTINUE_SCANS, "stalled_scan"), (p.SESSION_TIMEOUT, "late_timeout"), (p.UNCROSS, "stalled_uncross")))
    for entry_sequence, group in groupby(streams.iterate_outcomes(pair_id), attrgetter("entry_sequence")):
        outcomes = list(group)
        head = next((outcome for outcome in outcomes if outcome.outcome_type in p.HEAD_TYPES and not p.is_continuation(outcome)), None)
        is_last_entry = outcomes[-1].sequence == last_sequence  # The recording may end within its outcomes.
        if not head and is_last_entry:
            return
        expected = []
        if head and head.entry_type == p.EPOCH_START and matcher.uncross.is_running:
            findings.counts["uncross.handoffs" if head.request_sequence & 0xFFFFFFFF else "uncross.takeovers"] += 1
        if head and entry_sequence > matcher.entry_sequence:
            expected = matcher.apply_entry(recover_entry(head), entry_sequence, streams.find_texts(pair_id, head))
        for outcome, expected_outcome in zip_longest(outcomes, expected[:len(outcomes)] if is_last_entry else expected):
            if outcome != expected_outcome:
                findings.report_violation("matching", f"{pair_id=} {outcome} expected {expected_outcome}")
                return
        findings.counts["matched_outcomes"] += len(outcomes)
        if head.entry_type == p.CONTINUE_SCANS:
            findings.counts.update(scan_entries=1, scan_entry_reports=len(outcomes) - 1)
        elif head is not outcomes[0]:
            findings.counts["reports_before_ack"] += sum(not p.is_continuation(outcome) for outcome in outcomes[:outcomes.index(head)])
        if head.entry_type == p.SESSION_TIMEOUT and head.price > head.timestamp_nanos:
            findings.report_violation("early_timeout", f"{pair_id=} {head}")
        scan_check.add_entry(head, bool(matcher.scans.queued_account_ids) or matcher.is_emptying_book())
        timeout_check.add_entry(head, bool(matcher.deadlines.find_due_keys(head.timestamp_nanos)))
        uncross_check.add_entry(head, matcher.uncross.is_running or matcher.has_auction_ended(head.timestamp_nanos))
