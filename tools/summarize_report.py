#!/usr/bin/env python3
"""Prints the main figures of the report.json files named on the command line, a few lines each."""

import argparse
import json
import statistics
from collections import Counter, defaultdict

# Above this count, migrations and faults are aggregated instead of listed.
MAX_LISTED_COUNT = 8
REVERSAL_SECONDS = 5


def format_number(value):
    return f"{value:.2f}" if isinstance(value, float) else str(value)


def format_fields(record, *keys, separator=" "):
    return separator.join(format_number(record.get(key)) for key in keys)


def format_range(records, key):
    values = [record[key] for record in records if record.get(key) is not None]
    return f"{statistics.median(values):.1f}/{max(values):.1f}" if values else "none"


def print_populations(populations):
    print("population: baseline p50/p99, settled p50/p99, worst window p99 (ms) @ second, refused")
    for name, row in populations.items():
        if row["command_count"]:
            print(name, format_fields(row, "baseline_p50_ms", "baseline_p99_ms", separator="/"),
                  format_fields(row, "settled_p50_ms", "settled_p99_ms", separator="/"),
                  format_fields(row, "worst_window_p99_ms", "worst_window_start_seconds", separator="@"),
                  f"{row['refused_fraction'] or 0:.5f}")


def print_migrations(migrations):
    if len(migrations) > MAX_LISTED_COUNT:
        completed = [migration for migration in migrations if migration["completed"]]
        print("migrations:", dict(Counter(migration["abort_reason"] for migration in migrations)), "median/max",
              *(f"{key}={format_range(completed, key)}" for key in ("detection_ms", "duration_ms", "cutover_p99_ms",
                                                                  "cutover_answer_p99_ms")))
    elif migrations:
        print("migration: second, orders, intake/s, since the surge, detection, duration, pause, cutover p99,",
              "first response p99 (ms)")
        for migration in migrations:
            print(format_fields(migration, "pair", "start_seconds", "resting_order_count", "intake_per_second",
                                "surge_to_migration_ms", "detection_ms", "duration_ms", "snapshot_max_pause_ms",
                                "cutover_p99_ms", "cutover_answer_p99_ms"),
                  *(flag for flag in ("throttled", "target_was_standby") if migration[flag]),
                  "" if migration["completed"] else "aborted: " + migration["abort_reason"])


def count_reversed_migrations(migrations):
    completed = [migration for migration in migrations if migration["completed"]]
    return sum(
        any(later["pair"] == first["pair"] and later["target_partition"] == first["source_partition"]
            and 0 < later["start_seconds"] - first["start_seconds"] < REVERSAL_SECONDS for later in completed)
        for first in completed)


def print_faults(faults):
    groups = defaultdict(list)
    for fault in faults:
        groups[fault["role"], fault["action"]].append(fault)
    if groups:
        print("fault: count, recovery median/max, longest latency median/max (ms)")
    for (role, action), group in groups.items():
        print(role, action, len(group), format_range(group, "recovery_ms"), format_range(group, "max_latency_ms"))


def print_time_series(time_series):
    print("second: thousand results, highest p99 of a population (ms)")
    for row in time_series:
        latencies = [population["p99_ms"] or 0 for population in row["populations"].values()]
        print(f"{row['second']}:{row['accepted_count'] // 1000},{max(latencies):.1f}", end=" ")
    print()


def print_report(report):
    print(*(f"{key}={format_number(report[key])}" for key in (
        "scenario", "seed", "violation_count", "unresolved_command_count", "accepted_per_second", "connection_count")))
    print_populations(report["populations"])
    print_migrations(report["migrations"])
    print_faults(report["faults"])
    if report.get("skipped_fault_count"):
        print(f"FAILED: skipped_fault_count={report['skipped_fault_count']}")
    print("generator utilization, send lag p99, worst window:",
          format_fields(report["generator"], "utilization", "send_lag_p99_ms", "send_lag_worst_window_p99_ms"),
          "BOTTLENECK" if report["generator"].get("bottleneck") else "")
    core_counts = [sum(role["cpu_cores"] for role in sample["roles"].values()) for sample in report["resources"]]
    print(f"reversed_migrations={count_reversed_migrations(report['migrations'])}",
          f"median_node_cores={statistics.median(core_counts or [0]):.1f}",
          f"steal_fraction={format_number(report['machine'].get('steal_fraction'))}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report_paths", nargs="+")
    parser.add_argument("--time-series", action="store_true", help="also print each second's rate and p99")
    arguments = parser.parse_args()
    for path in arguments.report_paths:
        with open(path, encoding="utf-8") as file:
            loaded_report = json.load(file)
        print_report(loaded_report)
        if arguments.time_series:
            print_time_series(loaded_report["time_series"])
