"""Checks that each FIX mass status ends, unless its connection ends first."""

from __future__ import annotations

from collections.abc import Callable

# Below the client's RESULT_TIMEOUT_SECONDS, after which it closes a connection whose mass status blocks later requests.
MASS_STATUS_TIMEOUT_SECONDS = 8


class MassStatusCompletionCheck:
    """A mass status starts after the answers to all earlier commands, and ends before the answer to the next one."""

    def __init__(self, report_violation: Callable[[str, str], None]) -> None:
        self.report_violation = report_violation
        self.earlier_command_counts: dict[str, int] = {}  # By the MassStatusReqID of each pending request.
        self.progress_time = 0.0

    def add_request(self, request_id: str, earlier_command_count: int, current_time: float) -> None:
        if not self.earlier_command_counts:
            self.progress_time = current_time
        self.earlier_command_counts[request_id] = earlier_command_count

    def add_response(self, request_id: str, is_last: bool, current_time: float) -> None:
        self.progress_time = current_time
        if is_last:
            self.earlier_command_counts.pop(request_id, None)

    def end_connection(self) -> None:
        self.earlier_command_counts.clear()

    def check_progress(self, resolved_command_count: int, result_time: float, current_time: float) -> None:
        """result_time is the Unix time of the last command's answer, or of the end of the client's last read pause."""
        idle_seconds = current_time - max(self.progress_time, result_time)
        for request_id, earlier_command_count in list(self.earlier_command_counts.items()):
            later_answer_count = resolved_command_count - earlier_command_count
            if later_answer_count > 0 or (later_answer_count == 0 and idle_seconds > MASS_STATUS_TIMEOUT_SECONDS):
                self.report_violation("fix_mass_status_incomplete", f"{request_id=} {later_answer_count=} {idle_seconds=:.1f}")
                del self.earlier_command_counts[request_id]
