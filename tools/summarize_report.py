#!/usr/bin/env python3
"""Prints the main figures of the report.json files named on the command line, a few lines each."""

import json
import sys


def format_number(value):
    return f"{value:.2f}" if isinstance(value, float) else str(value)


def format_fields(record, *keys):
    return " ".join(f"{key}={format_number(record.get(key))}" for key in keys)


def print_report(report):
    print(format_fields(report, "scenario", "seed", "violation_count", "unresolved_command_count", "accepted_per_second"))
    print("population: baseline p50/p99, settled p50/p99, worst window p99 (ms) @ second, refused")
    for name, row in report["populations"].items():
        keys = ("baseline_p50_ms", "baseline_p99_ms", "settled_p50_ms", "settled_p99_ms", "worst_window_p99_ms")
        figures = [format_number(row.get(key)) for key in keys]
        print("{}: {}/{} {}/{} {} @{} {:.5f}".format(
            name, *figures, row.get("worst_window_start_seconds"), row["refused_fraction"] or 0))
    for migration in report["migrations"]:
        print(format_fields(migration, "start_seconds", "completed", "throttled", "detection_ms", "duration_ms",
                            "snapshot_max_pause_ms", "cutover_p99_ms"))
    for fault in report["faults"]:
        print(fault["role"], fault["action"], fault["phase"], format_fields(fault, "recovery_ms"))
    print(format_fields(report["generator"], "utilization", "send_lag_p99_ms", "send_lag_worst_window_p99_ms"))


if __name__ == "__main__":
    for path in sys.argv[1:]:
        with open(path, encoding="utf-8") as file:
            print_report(json.load(file))
