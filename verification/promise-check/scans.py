"""The section "Scans" of docs/matching-rules.md: which order yields its pending reports, and in which entry."""

import math
from collections import OrderedDict
from collections.abc import Callable, Iterable
from dataclasses import dataclass

MAX_STEP_COUNT = 1024


@dataclass
class Scan:
    order_ids: OrderedDict[int, None]  # The rest of the current pass.
    needs_next_pass: bool = False


class ScanScheduler:
    """`get_order_ids` returns an account's orders. `emit_reports` takes an accountId and an orderId."""

    def __init__(self, get_order_ids: Callable[[int], Iterable[int]], emit_reports: Callable[[int, int], None]) -> None:
        self.get_order_ids, self.emit_reports = get_order_ids, emit_reports
        self.scans: dict[int, Scan] = {}
        self.queued_account_ids: list[int] = []
        self.remaining_step_count = math.inf

    def start_entry(self, has_step_limit: bool) -> None:
        self.remaining_step_count = MAX_STEP_COUNT if has_step_limit else math.inf

    def is_running(self, account_id: int) -> bool:
        scan = self.scans.get(account_id)
        return scan is not None and (bool(scan.order_ids) or scan.needs_next_pass)

    def remove_order(self, account_id: int, order_id: int) -> None:
        if account_id in self.scans:
            self.scans[account_id].order_ids.pop(order_id, None)

    def request_pass(self, account_id: int) -> None:
        if self.is_running(account_id):
            self.scans[account_id].needs_next_pass = True
        else:
            self.start_pass(account_id)
            self.run_scan(account_id)

    def start_pass(self, account_id: int) -> None:
        self.scans[account_id] = Scan(OrderedDict.fromkeys(self.get_order_ids(account_id)))

    def run_step(self, account_id: int) -> None:
        if order_ids := self.scans[account_id].order_ids:
            self.emit_reports(account_id, order_ids.popitem(last=False)[0])
        else:
            self.start_pass(account_id)

    def run_scan(self, account_id: int) -> None:
        while self.remaining_step_count and self.is_running(account_id):
            self.remaining_step_count -= 1
            self.run_step(account_id)
        if self.is_running(account_id) and account_id not in self.queued_account_ids:
            self.queued_account_ids.append(account_id)

    def continue_scans(self) -> None:
        while self.remaining_step_count and self.queued_account_ids:
            self.remaining_step_count -= 1
            self.run_scan(self.queued_account_ids.pop(0))

    def try_take_step(self, is_free: bool) -> bool:
        if is_free or not self.remaining_step_count:
            return is_free
        self.remaining_step_count -= 1
        return True

    def run_scan_while(self, account_id: int, condition: Callable[[], bool], is_step_free: Callable[[], bool]) -> None:
        while self.is_running(account_id) and condition() and self.try_take_step(is_step_free()):
            self.run_step(account_id)

    def run_queued_scans_while(self, condition: Callable[[], bool], is_step_free: bool) -> None:
        while self.queued_account_ids and condition() and self.try_take_step(is_step_free):
            if self.is_running(self.queued_account_ids[0]):
                self.run_step(self.queued_account_ids[0])
            else:
                del self.queued_account_ids[0]
