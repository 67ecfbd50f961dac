"""Checks one session's recording against the streams. A subclass per protocol decodes the messages."""
import math
from collections import deque, namedtuple

import protocol as p
from disabled_accounts import may_be_disabled
from elapsed_time_check import AckTime
from recording import CLOSED, RECEIVED, RETURNED, SENT
from replay_check import ReplayCheck
from revocation import MAX_NORMAL_LAG_SECONDS, Revocation

MIN_STALL_SECONDS = 1
# Reports of entries this close to the end of the recording, or to the revocation of their key, may still have been in flight.
DELIVERY_TIMEOUT_SECONDS = 3

Submission = namedtuple("Submission", "key pair_id send_time")


class SessionCheck:
    """A subclass defines add_sent_message and add_received_message."""

    def __init__(self, session, manifest, streams, findings):
        self.session, self.streams, self.findings = session, streams, findings
        # A revoked key cannot resume, so results and reports from this Unix time on need not arrive.
        self.exemption_time = math.inf
        if session.revocation:
            revocation = Revocation(*session.revocation)
            stall_seconds = max(0, revocation.lag_seconds - MAX_NORMAL_LAG_SECONDS)
            self.exemption_time = revocation.request_time - stall_seconds - DELIVERY_TIMEOUT_SECONDS
        self.report_end_time = min(self.exemption_time, manifest.end_time - DELIVERY_TIMEOUT_SECONDS)
        self.pairs = {pair.symbol: pair for pair in manifest.pairs}
        self.chains, self.chain_ends = streams.chains[session.session_id], {}
        self.unresolved = deque()
        self.current_time = self.progress_time = self.login_time = self.resolved_send_time = self.abandoned_login_count = 0
        self.is_login_pending = self.is_logged_in = False
        self.login_end_times, self.stalls, self.latencies = [], [], []
        self.absences = []  # The Unix times of the end of each login, and of the next attempt.
        # The index of the login that last sent a command, by its key, and that placed an order, by (pairId, orderId).
        self.command_login_indexes, self.order_login_indexes = {}, {}
        self.first_send_times, self.ack_times = {}, []  # By the command's key, and as (pairId, AckTime).

    def report_violation(self, kind, detail):
        self.findings.report_violation(kind, f"{self.session.name} time={self.current_time:.3f} {detail}")

    def count_event(self, name):
        self.findings.counts[f"{self.session.protocol}.{name}"] += 1

    def check_records(self, records):
        for direction, self.current_time, payload in records:
            if direction == SENT:
                self.add_sent_message(payload)
            elif direction == RECEIVED:
                self.add_received_message(payload)
            elif direction == CLOSED:
                self.end_connection()
            elif direction == RETURNED:
                self.progress_time = self.current_time
        if self.login_end_times and not self.is_logged_in and not self.session.revocation:
            self.add_wait(self.login_end_times[-1])
        self.report_unresolved(self.exemption_time)
        if not self.latencies:
            self.report_violation("empty_recording", "no command has a result")
        for pair_id, chain in self.chains.items():
            for outcome in chain:
                self.check_chain_outcome(pair_id, outcome)

    def check_chain_outcome(self, pair_id, outcome):
        if outcome.sequence > self.chain_ends.get(pair_id, 0) and outcome.timestamp_nanos / 1e9 < self.report_end_time:
            self.report_violation("missed_report", f"{pair_id=} {outcome}")

    def start_login(self):
        self.is_login_pending, self.login_time = True, self.current_time
        if len(self.absences) < len(self.login_end_times):
            self.absences.append((self.login_end_times[-1], self.current_time))

    def is_expected_revocation(self, code):
        return (code in (p.DISCONNECT_KEY_REVOKED, "key_revoked", "KEY_REVOKED") and self.session.revocation
                and self.current_time >= Revocation(*self.session.revocation).request_time)

    def is_expected_disable(self, code):
        """Applies to the command that was resolved last."""
        return (code in (p.REFUSAL_ACCOUNT_DISABLED, "account_disabled", "ACCOUNT_DISABLED")
                and may_be_disabled(self.session, self.resolved_send_time, self.current_time))

    def check_login_permitted(self):
        if self.session.revocation and self.login_time > Revocation(*self.session.revocation).response_time:
            self.report_violation("login_after_revocation", f"login_time={self.login_time} {self.session.revocation}")

    def accept_login(self):
        self.check_login_permitted()
        if self.login_end_times:
            self.add_wait(self.login_end_times[-1])
        self.is_login_pending, self.is_logged_in = False, True
        self.count_event("logins")

    def end_connection(self):
        self.abandoned_login_count += self.is_login_pending
        if self.is_logged_in:
            self.login_end_times.append(self.current_time)
            if self.unresolved:
                self.count_event("disconnects_with_unresolved_commands")
        self.is_login_pending = self.is_logged_in = False

    def check_disconnect(self, code, is_retryable, is_superseded, text):
        """Each login that got no answer may supersede one later login."""
        self.count_event(f"disconnect.{code}")
        self.is_login_pending = self.is_login_pending and not is_superseded
        if is_superseded and self.abandoned_login_count:
            self.abandoned_login_count -= 1
        elif not is_retryable and not self.is_expected_revocation(code):
            self.report_violation("fatal_disconnect", f"{code=} {text=}")

    def submit_command(self, key, pair_id):
        self.unresolved.append(Submission(key, pair_id, self.current_time))
        self.command_login_indexes[key] = len(self.login_end_times)
        self.first_send_times.setdefault(key, self.current_time)
        self.count_event("commands")

    def add_ack(self, key, pair_id, ack):
        if key in self.first_send_times:
            self.ack_times.append((pair_id, AckTime(ack.sequence, self.first_send_times[key], self.current_time)))
        if (ack.outcome_type, ack.entry_type) == (p.ACCEPTED, p.NEW_ORDER) and key in self.command_login_indexes:
            self.order_login_indexes[pair_id, ack.order_id] = self.command_login_indexes[key]

    def resolve_command(self, key):
        if not self.unresolved or self.unresolved[0].key != key:
            self.report_violation("result_order", f"{key=} is not the oldest unresolved command")
            self.unresolved = deque(submission for submission in self.unresolved if submission.key != key)
            return
        submission = self.unresolved.popleft()
        self.resolved_send_time = submission.send_time
        self.add_wait(submission.send_time)
        self.progress_time = self.current_time
        if not self.login_end_times or submission.send_time >= self.login_end_times[-1]:
            self.latencies.append((submission, self.current_time - submission.send_time))

    def add_wait(self, start_time):
        start_time = max(start_time, self.progress_time)
        if self.current_time - start_time >= MIN_STALL_SECONDS:
            self.stalls.append((start_time, self.current_time))

    def report_unresolved(self, end_time=math.inf):
        while self.unresolved and self.unresolved[0].send_time < end_time:
            self.report_violation("unresolved", str(self.unresolved.popleft()))


class NumberedSessionCheck(SessionCheck):
    """For the protocols that number commands with request sequences, and report whole outcomes."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.commands, self.refused, self.replay_check = {}, set(), None

    def start_replay(self, since_nanos):
        """The connection's login only replays. The next one resumes from the earlier state."""
        self.replay_check = ReplayCheck(since_nanos, self.current_time)

    def end_replay(self, cursors):
        for difference in self.replay_check.find_differences(self.chains, cursors):
            self.report_violation("replay_differs", difference)
        self.replay_check = None

    def end_connection(self):
        super().end_connection()
        if self.replay_check:
            self.end_replay(None)

    def add_command(self, request_sequence, command):
        self.commands[request_sequence] = command
        self.submit_command(request_sequence, command.pair_id)

    def complete_resume(self, cursors):
        if self.replay_check:
            self.check_login_permitted()
            self.is_login_pending = False
            self.count_event("replays")
            self.end_replay(cursors)
            return
        self.accept_login()
        self.report_unresolved()
        for pair_id, sequence in cursors.items():
            if sequence != self.chain_ends.get(pair_id, 0):
                self.report_violation("broken_chain", f"{pair_id=} the login moved the cursor to {sequence=}")

    def add_refusal(self, request_sequence, code, is_retryable):
        self.refused.add(request_sequence)
        self.count_event(f"refusal.{code}")
        self.resolve_command(request_sequence)
        if not is_retryable and not self.is_expected_disable(code):
            self.report_violation("permanent_refusal", f"{request_sequence=} {code=}")

    def add_report(self, pair_id, partition_id, epoch, outcome):
        self.count_event("reports")
        self.streams.check_emitter(pair_id, partition_id, epoch)
        if self.replay_check:
            self.count_event("replayed_reports")
            self.replay_check.outcomes[pair_id].append(outcome)
            return
        if (published := self.streams.find_outcome(pair_id, outcome.sequence)) != outcome:
            self.report_violation("different_content" if published else "lost_outcome", f"{pair_id=} {outcome} {published=}")
        chain_end = self.chain_ends.get(pair_id, 0)
        if outcome.previous_session_sequence != chain_end or outcome.session_id != self.session.session_id:
            self.report_violation("broken_chain", f"{pair_id=} {chain_end=} {outcome}")
        self.chain_ends[pair_id] = outcome.sequence
        if outcome.outcome_type in p.ACK_TYPES:
            self.resolve_command(outcome.request_sequence)
            self.add_ack(outcome.request_sequence, pair_id, outcome)

    def check_chain_outcome(self, pair_id, outcome):
        super().check_chain_outcome(pair_id, outcome)
        if outcome.outcome_type not in p.ACK_TYPES:
            return
        if outcome.request_sequence in self.refused:
            self.report_violation("refused_but_sequenced", f"{pair_id=} {outcome}")
        command = self.commands.get(outcome.request_sequence)
        if command and (outcome.outcome_type, outcome.entry_type) == (p.ACCEPTED, p.QUERY_FUNDS):
            # The ack has the allowance in the command's fields. It repeats only the account of a query without a position.
            is_by_position = command.fields.get("client_order_id")
            command = command._replace(fields={} if is_by_position else dict(related_id=command.fields.get("related_id")))
        if (not command or (command.pair_id, command.entry_type) != (pair_id, outcome.entry_type)
                or outcome._replace(account_id=self.session.account_id, **command.fields) != outcome):
            self.report_violation("not_sent", f"{pair_id=} {command} {outcome}")
