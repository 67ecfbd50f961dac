"""Checks the standard fields of a FIX session's messages against its chains. It does not use IncludeOutcomes."""
import re
from collections import Counter, defaultdict, deque
from decimal import Decimal

import fix_protocol as fix
import protocol as p
from fix_mass_status_check import MassStatusCompletionCheck
from fix_sequence_check import FixSequenceCheck
from session_check import SessionCheck

FAILURE_TEXT = re.compile(r"(\w+) retryable=(true|false)")
# The workload causes these, and the gateway may answer them without a command.
REQUEST_ERRORS = ("UNKNOWN_ORDER", "INVALID_QUANTITY")
ACK_EXEC_TYPES = {p.NEW_ORDER: "0", p.CANCEL: "4", p.REPLACE: "5"}
REPORT_EXEC_TYPES = {p.FILL: "F", p.CANCELLED: "4", p.REPLACED: "5"}
RETAINED_ID_COUNT = 10_000  # The default of retained_id_count.
STATUS_TAGS = (fix.ORD_STATUS, fix.LEAVES_QTY, fix.CUM_QTY, fix.AVG_PX)


class FixSessionCheck(SessionCheck):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.sequence_check = FixSequenceCheck(self.report_violation)
        self.completion_check, self.command_count = MassStatusCompletionCheck(self.report_violation), 0
        self.requests = {}  # The unanswered requests, by key.
        self.order_ids, self.last_reports, self.notionals = {}, {}, Counter()  # By ClOrdID, OrderID and OrderID.
        self.alias_order_ids = {}  # The ClOrdID of a failed replace may still identify its order.
        self.due_sequence_number = 0  # The highest MsgSeqNum that arrived before exemption_time.
        self.released_id_count, self.closing_id_counts = 0, {}  # An upper bound, and its value before each OrderID closed.
        self.all_pairs_keys = set()  # The ClOrdID of each mass cancel for all pairs.
        self.mass_statuses = {}  # MassStatusReqID: its time, the OrderIDs that were open then, and those listed.
        self.report_times = {}  # Of last_reports.
        # RESTED has no FIX message.
        self.chains = {pair_id: [outcome for outcome in chain if outcome.outcome_type != p.RESTED]
                       for pair_id, chain in self.chains.items()}
        self.undelivered = defaultdict(deque, {pair_id: deque(chain) for pair_id, chain in self.chains.items()})

    def check_records(self, records):
        super().check_records(records)
        self.sequence_check.check_complete(self.due_sequence_number)

    def end_connection(self):
        super().end_connection()
        self.completion_check.end_connection()

    def add_sent_message(self, data):
        message = fix.decode_message(data)
        if message[fix.MSG_TYPE] == fix.LOGON:
            self.start_login()
        elif message[fix.MSG_TYPE] in fix.SESSION_TYPES:
            return
        elif message[fix.MSG_TYPE] == fix.MASS_STATUS_REQUEST:
            self.mass_statuses.setdefault(message[fix.MASS_STATUS_REQ_ID], (self.current_time, self.find_open_order_ids(), set()))
            if fix.POSS_DUP_FLAG not in message:
                self.completion_check.add_request(message[fix.MASS_STATUS_REQ_ID], self.command_count, self.current_time)
        elif fix.POSS_DUP_FLAG in message:
            self.count_event("resent_requests")
            self.command_login_indexes[fix.get_request_key(message)] = len(self.login_end_times)
        elif message.get(fix.MASS_CANCEL_REQUEST_TYPE) == fix.ALL_PAIRS:
            self.count_event("requests_for_all_pairs")
            self.all_pairs_keys.add(message[fix.CL_ORD_ID])
            for symbol in self.pairs:
                self.add_request(qualify_request_key(message | {fix.SYMBOL: symbol}))
        else:
            self.add_request(message)

    def add_request(self, message):
        self.command_count += 1
        self.requests[fix.get_request_key(message)] = message
        self.submit_command(fix.get_request_key(message), self.pairs[message[fix.SYMBOL]].pair_id)

    def add_received_message(self, data):
        message = fix.decode_message(data)
        if message[fix.MSG_TYPE] == fix.LOGON:
            self.accept_login()
        elif message[fix.MSG_TYPE] == fix.LOGOUT:
            code, is_retryable = parse_failure(message)
            self.check_disconnect(code, is_retryable, code == "SUPERSEDED", message.get(fix.TEXT))
        elif fix.POSS_DUP_FLAG in message:
            self.count_event("resent_messages")
        for ordered_message in self.sequence_check.add_message(message):
            self.add_application_message(ordered_message)
        if self.current_time < self.exemption_time:
            self.due_sequence_number = self.sequence_check.highest_sequence_number
        self.completion_check.check_progress(self.command_count - len(self.unresolved), self.progress_time, self.current_time)

    def add_application_message(self, message):
        self.count_event("reports")
        is_for_all_pairs = message.get(fix.CL_ORD_ID) in self.all_pairs_keys
        if message.get(fix.REF_MSG_TYPE) == fix.MASS_STATUS_REQUEST:
            self.completion_check.add_response(message.get(fix.BUSINESS_REJECT_REF_ID), True, self.current_time)
        if fix.MASS_STATUS_REQ_ID in message:
            self.add_mass_status_report(message)
        elif is_for_all_pairs and message.get(fix.SYMBOL) in self.pairs:
            self.add_order_message(qualify_request_key(message))
        elif ((is_for_all_pairs or message.get(fix.REF_MSG_TYPE) == fix.MASS_STATUS_REQUEST)
              and parse_failure(message) == ("PAIR_UNAVAILABLE", True)):
            self.count_event("unconfirmed_pair_lists")
        else:
            self.add_order_message(message)

    def find_open_order_ids(self):
        return {order_id for order_id, report in self.last_reports.items() if Decimal(report[fix.LEAVES_QTY])}

    def add_mass_status_report(self, message):
        """An order that closes after the request may be omitted, or listed with its final status."""
        request_time, open_ids, listed_ids = self.mass_statuses[message[fix.MASS_STATUS_REQ_ID]]
        if int(message[fix.TOT_NUM_REPORTS]):
            self.check_status(message)
            order_id = message[fix.ORDER_ID]
            if order_id in listed_ids or order_id not in open_ids and self.report_times.get(order_id, 0) <= request_time:
                self.report_violation("fix_mass_status_differs", f"repeated or not open: {message}")
            listed_ids.add(order_id)
        is_last = message.get(fix.LAST_RPT_REQUESTED) == "Y"
        self.completion_check.add_response(message[fix.MASS_STATUS_REQ_ID], is_last, self.current_time)
        if is_last:
            self.count_event("mass_statuses")
            # The list omits the orders of an accepted mass cancel, whose reports a scan yields later.
            omitted_ids = (open_ids - listed_ids) & self.find_open_order_ids()
            if omitted_ids:
                omitted_ids -= self.find_mass_cancelled_order_ids()
            if omitted_ids or len(listed_ids) != int(message[fix.TOT_NUM_REPORTS]):
                self.report_violation("fix_mass_status_differs", f"{len(listed_ids)=} {sorted(omitted_ids)[:5]=} {message}")

    def find_mass_cancelled_order_ids(self):
        """Returns the orders that precede a delivered, accepted mass cancel of their side."""
        order_ids = set()
        for pair_id, chain in self.chains.items():
            cancelled_sides = set()
            for outcome in reversed(chain[:len(chain) - len(self.undelivered[pair_id])]):
                if (outcome.outcome_type, outcome.entry_type) == (p.ACCEPTED, p.MASS_CANCEL):
                    cancelled_sides.update([outcome.side] if outcome.side else [p.BUY, p.SELL])
                elif (outcome.outcome_type, outcome.entry_type) == (p.ACCEPTED, p.NEW_ORDER) and outcome.side in cancelled_sides:
                    order_ids.add(f"{pair_id}-{outcome.order_id}")
        return order_ids

    def add_order_message(self, message):
        if message[fix.MSG_TYPE] not in (fix.EXECUTION_REPORT, fix.CANCEL_REJECT, fix.MASS_CANCEL_REPORT):
            self.report_violation("permanent_refusal", str(message))
            return
        key = fix.get_request_key(message)
        request = self.requests.pop(key, None)
        if request or message.get(fix.EXEC_TYPE) not in REPORT_EXEC_TYPES.values():
            self.resolve_command(key)
            if not request:
                return
            self.released_id_count += message.get(fix.EXEC_TYPE) not in ("0", "I")
        pair = self.pairs[(request or message)[fix.SYMBOL]]
        if message.get(fix.EXEC_TYPE) == "I":
            self.check_status(message)
        elif message.get(fix.EXEC_TYPE, "8") == "8" and message.get(fix.MASS_CANCEL_RESPONSE, "0") == "0":
            self.check_failure(request, message, pair)
        elif message[fix.MSG_TYPE] == fix.MASS_CANCEL_REPORT:
            if ack := self.take_outcome(pair.pair_id, None, message):
                self.check_origin(request, ack, pair)
        elif outcome := self.take_outcome(*map(int, message[fix.EXEC_ID].split("-")), message):
            self.check_execution_report(request, message, outcome, pair)

    def take_outcome(self, pair_id, sequence, message):
        """Returns the chain's outcome with `sequence`, which must be the next one. None stands for the next one."""
        undelivered = self.undelivered[pair_id]
        if not undelivered or sequence not in (None, undelivered[0].sequence):
            is_published = sequence and self.streams.find_outcome(pair_id, sequence)
            self.report_violation("broken_chain" if is_published else "lost_outcome",
                                  f"{message} expected {undelivered[0] if undelivered else None}")
            while sequence and undelivered and undelivered[0].sequence < sequence:
                undelivered.popleft()
            if not undelivered or undelivered[0].sequence != sequence:
                return None
        self.chain_ends[pair_id] = undelivered[0].sequence
        return undelivered.popleft()

    def check_failure(self, request, message, pair):
        """A refusal consumes no outcome, so the ack of a refused command breaks the chain or is never delivered."""
        code, is_retryable = parse_failure(message)
        self.alias_order_ids[request[fix.CL_ORD_ID]] = self.find_target_order_id(request)
        undelivered = self.undelivered[pair.pair_id]
        ack = undelivered[0] if undelivered else p.Outcome()
        if (ack.outcome_type == p.REJECTED and p.REASON_NAMES[ack.reason] == code
                and fix.REQUEST_TYPES[ack.entry_type] == request[fix.MSG_TYPE]):
            self.take_outcome(pair.pair_id, None, message)
        elif is_retryable:
            self.count_event(f"refusal.{code}")
        elif code not in REQUEST_ERRORS and not self.is_expected_revocation(code) and not self.is_expected_disable(code):
            self.report_violation("permanent_refusal", f"{request=} {message}")
        elif code == "UNKNOWN_ORDER":
            self.check_unknown_order(request, message, pair)

    def find_target_order_id(self, request):
        client_id = request.get(fix.ORIG_CL_ORD_ID)
        return self.order_ids.get(client_id) or self.alias_order_ids.get(client_id)

    def check_unknown_order(self, request, message, pair):
        """Without a rejection by the matcher, the order must be closed, or unknown under this ClOrdID."""
        report = self.last_reports.get(self.order_ids.get(request.get(fix.ORIG_CL_ORD_ID)))
        if report and Decimal(report[fix.LEAVES_QTY]):
            order_id = int(report[fix.ORDER_ID].split("-")[1])
            # The gateway may know of a closing report that waits for this answer.
            if not any(outcome.order_id == order_id and not outcome.remaining_quantity
                       for outcome in self.undelivered[pair.pair_id]):
                self.report_violation("fix_order_forgotten", f"{message} after {report}")

    def may_be_forgotten(self, report: dict[int, str]) -> bool:
        """An answered request releases at most one ClOrdID, and an order that closes its first and its current one."""
        closing_id_count = self.closing_id_counts.get(report[fix.ORDER_ID], self.released_id_count)
        return self.released_id_count - closing_id_count >= RETAINED_ID_COUNT

    def check_status(self, message):
        if report := self.last_reports.get(self.order_ids.get(message[fix.CL_ORD_ID])):
            if message.get(fix.ORDER_ID) == "NONE" and self.may_be_forgotten(report):
                self.count_event("forgotten_closed_orders")
            elif any(Decimal(message[tag]) != Decimal(report[tag]) for tag in STATUS_TAGS):
                self.report_violation("fix_status_differs", f"{message} after {report}")

    def check_origin(self, request, ack, pair):
        expected = {fix.MSG_TYPE: fix.REQUEST_TYPES.get(ack.entry_type), fix.SIDE: str(ack.side) if ack.side else None}
        if ack.entry_type == p.NEW_ORDER:
            expected |= {fix.EXEC_INST: None} | fix.encode_new_order(ack, pair)
        elif ack.entry_type == p.REPLACE:
            expected |= fix.encode_amounts(ack.price, ack.quantity, pair)
        names_order = fix.ORIG_CL_ORD_ID not in request or self.find_target_order_id(request) == f"{pair.pair_id}-{ack.order_id}"
        if (ack.outcome_type != p.ACCEPTED or not names_order
                or any(request.get(tag) != value for tag, value in expected.items())):
            self.report_violation("not_sent", f"{request=} {ack}")

    def check_execution_report(self, request, message, outcome, pair):
        order_id = f"{pair.pair_id}-{outcome.order_id}"
        if request:
            self.check_origin(request, outcome, pair)
            self.add_ack(fix.get_request_key(request), pair.pair_id, outcome)
            self.order_ids[request[fix.CL_ORD_ID]] = order_id
        if outcome.outcome_type == p.FILL:
            self.notionals[order_id] += outcome.price * outcome.quantity
        expected = create_expected_fields(outcome, bool(request), self.notionals[order_id], pair)
        differing_tags = [tag for tag, value in expected.items() if type(value)(message.get(tag, -1)) != value]
        if differing_tags or self.order_ids.get(message[fix.CL_ORD_ID]) != order_id:
            self.report_violation("different_content", f"{differing_tags=} {message} {outcome}")
        self.last_reports[order_id], self.report_times[order_id] = message, self.current_time
        if not outcome.remaining_quantity:
            self.closing_id_counts[order_id] = self.released_id_count
            self.released_id_count += 2


def qualify_request_key(message):
    """A mass cancel for all pairs is one command per pair, each with its own report."""
    return message | {fix.CL_ORD_ID: f"{message[fix.CL_ORD_ID]}/{message[fix.SYMBOL]}"}


def parse_failure(message):
    """Returns the code, and whether it is retryable."""
    match = FAILURE_TEXT.match(message.get(fix.TEXT, ""))
    return (match[1], match[2] == "true") if match else ("UNSPECIFIED", False)


def create_expected_fields(outcome, is_answer, notional, pair):
    """Returns the fields of the outcome's ExecutionReport, with a Decimal for each price or quantity."""
    exec_type = ACK_EXEC_TYPES.get(outcome.entry_type) if is_answer else REPORT_EXEC_TYPES.get(outcome.outcome_type)
    status = "4" if exec_type == "4" else "2" if not outcome.remaining_quantity else "1" if outcome.filled_quantity else "0"
    tick_size, lot_size = Decimal(pair.tick_size), Decimal(pair.lot_size)
    fields = {fix.EXEC_TYPE: str(exec_type), fix.ORD_STATUS: status, fix.ORDER_ID: f"{pair.pair_id}-{outcome.order_id}",
              fix.SIDE: str(outcome.side), fix.LEAVES_QTY: outcome.remaining_quantity * lot_size,
              fix.CUM_QTY: outcome.filled_quantity * lot_size,
              fix.AVG_PX: round(Decimal(notional) / (outcome.filled_quantity or 1), 6) * tick_size}
    price_tag, quantity_tag = (fix.LAST_PX, fix.LAST_QTY) if exec_type == "F" else (fix.PRICE, fix.ORDER_QTY)
    fields[quantity_tag] = outcome.quantity * lot_size
    if outcome.price:
        fields[price_tag] = outcome.price * tick_size
    if exec_type == "F":
        fields[fix.LAST_LIQUIDITY_IND] = "1" if outcome.placement else "2"
        if outcome.request_sequence:
            fields[fix.COMMISSION] = outcome.request_sequence * lot_size * (1 if outcome.side == p.BUY else tick_size)
    if outcome.reason:
        fields[fix.TEXT] = p.REASON_NAMES[outcome.reason]
    return fields
