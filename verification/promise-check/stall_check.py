"""Checks that no session waits long while no fault is in effect."""

from __future__ import annotations

from collections.abc import Iterable
from pathlib import Path

from findings import Findings

# Each line has the Unix times of one fault's start and end.
FAULT_FILE_NAME = "fault-intervals.txt"
MAX_STALL_SECONDS = 5


def append_fault_interval(directory: Path, start_time: float, end_time: float) -> None:
    with (directory / FAULT_FILE_NAME).open("a") as file:
        print(start_time, end_time, file=file)


def read_fault_intervals(directory: Path) -> list[tuple[float, float]]:
    """A recording without the file had no fault."""
    path = directory / FAULT_FILE_NAME
    lines = path.read_text().splitlines() if path.exists() else []
    return [(float(start_time), float(end_time)) for start_time, end_time in map(str.split, lines)]


def compute_fault_free_seconds(start_time: float, end_time: float, fault_intervals: list[tuple[float, float]]) -> float:
    """Returns the total time from `start_time` to `end_time` without a fault, so that a next fault does not restart the limit."""
    total_seconds = 0.0
    for fault_start_time, fault_end_time in sorted(fault_intervals):
        total_seconds += max(0, min(fault_start_time, end_time) - start_time)
        start_time = max(start_time, fault_end_time)
    return total_seconds + max(0, end_time - start_time)


def check_stalls(stalls: Iterable[tuple[float, float, str]], fault_intervals: list[tuple[float, float]], findings: Findings) -> float:
    """Takes (start, end, session name) of each wait. Returns the maximum of their fault-free times, in seconds."""
    max_seconds = 0.0
    for start_time, end_time, session_name in stalls:
        fault_free_seconds = compute_fault_free_seconds(start_time, end_time, fault_intervals)
        max_seconds = max(max_seconds, fault_free_seconds)
        if fault_free_seconds > MAX_STALL_SECONDS:
            findings.report_violation("stall_without_fault", f"{session_name} {start_time=:.3f} {end_time=:.3f} {fault_free_seconds=:.1f}")
    return round(max_seconds, 1)
