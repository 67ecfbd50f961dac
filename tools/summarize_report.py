#!/usr/bin/env python3
"""Prints the main figures of the report.json files named on the command line, a few lines each."""

from __future__ import annotations

import argparse
import json
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Record = dict[str, Any]

# Above this count, migrations and faults are aggregated instead of listed.
MAX_LISTED_COUNT = 8
REVERSAL_SECONDS = 5
LATENCY_LIMIT_MILLIS = 50
MIN_LISTED_CORES = 0.05
# Consecutive seconds whose offered rates differ by less belong to one step.
STEP_TOLERANCE = 0.04
# The seconds of scenarios/slow-machines.yaml.
HEALTHY_SECONDS = (6, 7, 8, 15, 16, 23, 24, 31, 32, 39, 40, 46, 47)
SLOW_STAGE_START_SECONDS = {"partition": 9, "gateway": 17, "journal": 25, "owner": 33}
SLOW_STAGE_SECONDS = 5
PAUSE_SECONDS = (41, 44)
PARTITION_FAULT_SECONDS = (*range(9, 14), *PAUSE_SECONDS)
# The seconds of scenarios/many-shards.yaml, without the first two of each phase.
SHARD_PHASES = {"20_pairs_60k": (2, 10), "20_pairs_150k": (12, 20), "1_pair_150k": (22, 30)}
TARGETS_LEGEND = """With --targets, times are in ms. p50 (settled), worst (window) and refused are of the worst population. cores is the median
of all nodes. responses has each cutover's first response p99. moves counts completed migrations and takeovers. A CPU figure is
microseconds per command, and in brackets the cores and the cores' worth of waiting for a core, in the settled period."""


def format_number(value: object) -> str:
    return f"{value:.2f}" if isinstance(value, float) else str(value)


def format_value(value: float | None) -> str:
    return "-" if value is None else f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def format_figures(figures: dict[str, list[Any]]) -> str:
    return " ".join(f"{name}={'/'.join(map(format_value, values))}" for name, values in figures.items() if values)


def find_maximum(records: Iterable[Record], key: str) -> float | None:
    return max((record[key] for record in records if record.get(key) is not None), default=None)


def find_worst_p99(second: Record) -> float:
    return find_maximum(second["populations"].values(), "p99_ms") or 0


def compute_node_cores(report: Record) -> float:
    return statistics.median([sum(role["cpu_cores"] for role in sample["roles"].values())
                              for sample in report["resources"]] or [0])


def format_fields(record: Record, *keys: str, separator: str = " ") -> str:
    return separator.join(format_number(record.get(key)) for key in keys)


def format_range(records: list[Record], key: str) -> str:
    values = [record[key] for record in records if record.get(key) is not None]
    return f"{statistics.median(values):.1f}/{max(values):.1f}" if values else "none"


def print_populations(populations: dict[str, Record]) -> None:
    print("population: baseline p50/p99, settled p50/p99, worst window p99 (ms) @ second, refused")
    for name, row in populations.items():
        if row["command_count"]:
            print(name, format_fields(row, "baseline_p50_ms", "baseline_p99_ms", separator="/"),
                  format_fields(row, "settled_p50_ms", "settled_p99_ms", separator="/"),
                  format_fields(row, "worst_window_p99_ms", "worst_window_start_seconds", separator="@"),
                  f"{row['refused_fraction'] or 0:.5f}")


def print_migrations(migrations: list[Record]) -> None:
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


def count_reversed_migrations(migrations: list[Record]) -> int:
    completed = [migration for migration in migrations if migration["completed"]]
    return sum(
        any(later["pair"] == first["pair"] and later["target_partition"] == first["source_partition"]
            and 0 < later["start_seconds"] - first["start_seconds"] < REVERSAL_SECONDS for later in completed)
        for first in completed)


def print_faults(faults: list[Record]) -> None:
    groups = defaultdict(list)
    for fault in faults:
        groups[fault["role"], fault["action"]].append(fault)
    if groups:
        print("fault: count, recovery median/max, longest latency median/max (ms)")
    for (role, action), group in groups.items():
        print(role, action, len(group), format_range(group, "recovery_ms"), format_range(group, "max_latency_ms"))


def print_time_series(time_series: list[Record]) -> None:
    print("second: thousand results, highest p99 of a population (ms)")
    for row in time_series:
        print(f"{row['second']}:{row['accepted_count'] // 1000},{find_worst_p99(row):.1f}", end=" ")
    print()


def print_report(report: Record) -> None:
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
    print(f"reversed_migrations={count_reversed_migrations(report['migrations'])}",
          f"median_node_cores={compute_node_cores(report):.1f}",
          f"steal_fraction={format_number(report['machine'].get('steal_fraction'))}")


def compute_main_figures(report: Record) -> dict[str, list[Any]]:
    populations = report["populations"].values()
    completed = [migration for migration in report["migrations"] if migration["completed"]]
    responses = [move["cutover_answer_p99_ms"] for move in completed + report["takeovers"]]
    measured = sorted(response for response in responses if response is not None)
    return {
        "errors": [report["violation_count"] + report["unresolved_command_count"] + report["skipped_fault_count"]],
        "p50": [find_maximum(populations, "settled_p50_ms")],
        "worst": [find_maximum(populations, "worst_window_p99_ms")],
        "cores": [compute_node_cores(report)],
        "refused%": [100 * (find_maximum(populations, "refused_fraction") or 0)],
        "rejected%": [100 * report["rejected_command_count"] / max(1, report["accepted_command_count"])],
        "never_accepted": [report["never_accepted_command_count"]],
        "migrations/takeovers": [len(completed), len(report["takeovers"])],
        "session_moves": [report.get("session_move_count")],
        "lost_connections": [report["connection_loss_count"]],
        "cancelled": [report["disconnect_cancel_count"]],
        **({"responses": responses} if len(responses) <= MAX_LISTED_COUNT
           else {"response_median/max": [statistics.median(measured), measured[-1]] if measured else [None]}),
        "steal%": [100 * (report["machine"].get("steal_fraction") or 0)],
    }


def compute_shard_figures(report: Record) -> dict[str, list[Any]]:
    cores = {name: statistics.mean(sample["roles"]["partition"]["cpu_cores"] for sample in report["resources"]
                                   if start < sample["at_seconds"] <= end) for name, (start, end) in SHARD_PHASES.items()}
    return {**{f"partition_cores_{name}": [value] for name, value in cores.items()},
            "ratio": [cores["20_pairs_150k"] / cores["1_pair_150k"]]}


def compute_capacity_figures(report: Record) -> dict[str, list[Any]]:
    """The last good step precedes the first one that refuses a command or has a p99 above the limit."""
    steps: list[list[Record]] = []
    for second in report["time_series"]:
        if not steps or not math.isclose(second["intended_count"], steps[-1][0]["intended_count"], rel_tol=STEP_TOLERANCE):
            steps.append([])
        steps[-1].append(second)
    rates = [round(statistics.mean(second["intended_count"] for second in step) / 1e6, 1) for step in steps]
    latencies = [max(map(find_worst_p99, step)) for step in steps]
    refusal_counts = [sum(second["refusals"]["command_count"] for second in step) for step in steps]
    good_count = next((index for index in range(len(steps))
                       if refusal_counts[index] or latencies[index] > LATENCY_LIMIT_MILLIS), len(steps))
    return {"last_good_step_millions": [rates[good_count - 1] if good_count else None],
            "steps": rates, "p99": latencies, "refusals": refusal_counts}


def compute_slow_machine_figures(report: Record) -> dict[str, list[Any]]:
    """A stage has the p99 of each second after its first, as a multiple of the healthy one."""
    latencies = list(map(find_worst_p99, report["time_series"]))
    healthy_millis = statistics.median(latencies[second] for second in HEALTHY_SECONDS)
    return {
        "healthy_p99": [healthy_millis],
        **{f"{name}_x": [millis / healthy_millis for millis in latencies[start + 1:start + SLOW_STAGE_SECONDS]]
           for name, start in SLOW_STAGE_START_SECONDS.items()},
        "first_seconds": [latencies[start] for start in SLOW_STAGE_START_SECONDS.values()],
        "pauses": [latencies[second] for second in PAUSE_SECONDS],
        "unaffected_pairs_x": [subset["p99_ms"] / healthy_millis for second in PARTITION_FAULT_SECONDS
                               if (subset := report["time_series"][second].get("subsets", {}).get("unaffected_pairs"))
                               and subset["command_count"]],
    }


def format_subsets(report: Record) -> list[str]:
    """Reports of release 0.5.0 have no subsets."""
    subsets = {name: row for name, row in report.get("subsets", {}).items()
               if row["command_count"] != report["overall"]["command_count"]}
    if not subsets:
        return []
    figures: dict[str, list[Any]] = {}
    for name, row in subsets.items():
        if not name.startswith(("gateway/", "generator/")):
            figures[name.removeprefix("group/")] = [row["settled_p50_ms"], row["worst_window_p99_ms"]]
    lines = [f"p50/worst: {format_figures(figures)}"] if figures else []
    figures = {f"worst_by_{kind}": [row["worst_window_p99_ms"] for name, row in subsets.items() if name.startswith(f"{kind}/")]
               for kind in ("gateway", "generator")}
    if figures["worst_by_generator"]:
        responses = [move["unstarved_cutover_answer_p99_ms"] for move in report["migrations"] + report["takeovers"]]
        measured = [response for response in responses if response is not None]
        figures["steal_cores_by_generator"] = report["generator"]["steal_cores"]
        figures["unstarved_response_median/max"] = [statistics.median(measured), max(measured)] if measured else []
    return lines + [line for line in [format_figures(figures)] if line]


def format_cpu_usage(report: Record) -> list[str]:
    """Returns a line for each role. Reports of release 0.5.0 have no CPU time by thread."""
    fields = defaultdict(list)
    for row in (report.get("cpu", {}).get("settled") or {"rows": []})["rows"]:
        if row["cores"] >= MIN_LISTED_CORES:
            fields[row["role"]].append(f"{row['thread']}={format_value(row['micros_per_command'])}"
                                       f"({row['cores']:.2f}+{row['run_queue_cores']:.2f})")
    return [f"cpu {role}: {' '.join(values)}" for role, values in fields.items()]


def format_targets(report: Record) -> str:
    name = Path(report["scenario"]).stem
    compute_scenario_figures = {
        "many-shards": compute_shard_figures,
        "capacity": compute_capacity_figures,
        "capacity-high": compute_capacity_figures,
        "slow-machines": compute_slow_machine_figures,
    }.get(name)
    lines = [f"{name} seed={report['seed']} {format_figures(compute_main_figures(report))}"]
    if compute_scenario_figures:
        lines.append(format_figures(compute_scenario_figures(report)))
    return "\n  ".join(lines + format_subsets(report) + format_cpu_usage(report))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, epilog=TARGETS_LEGEND)
    parser.add_argument("report_paths", nargs="+", type=Path)
    parser.add_argument("--targets", action="store_true", help="print the figures that have targets, and the CPU time")
    parser.add_argument("--time-series", action="store_true", help="also print each second's rate and p99")
    arguments = parser.parse_args()
    for path in arguments.report_paths:
        loaded_report = json.loads(path.read_text(encoding="utf-8"))
        if arguments.targets:
            print(format_targets(loaded_report))
        else:
            print_report(loaded_report)
        if arguments.time_series:
            print_time_series(loaded_report["time_series"])
