#!/usr/bin/env python3
"""Runs scenarios in turn with new seeds, keeps only their reports, and prints the target figures of each on one line."""

from __future__ import annotations

import argparse
import json
import math
import re
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from summarize_report import (
    LATENCY_LIMIT_MILLIS,
    compute_node_cores,
    count_reversed_migrations,
    find_maximum,
    format_figures,
    format_targets,
    format_value,
)

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
NO_STANDBY_SETTINGS = "settings: {coordinator: {max_standby_count_per_partition: 0}}"
SIMULTANEOUS_FAULT_SECONDS = 1
RECOVERY_SECONDS = 2
SLOW_STAGE_COUNT = 3
LEGEND = """Times are in ms. errors: violations, unresolved commands and skipped faults. worst: the worst window of each population.
p50: settled, of the worst population. duration, pause: the highest of all migrations. cutover, response: the same, with the
takeovers of a run without a kill, pause or cut. rate: the highest offered rate that lasted 2 s with a p99 under 50 ms. recovery, max_latency: the highest of each group of
simultaneous faults. after_fault: the highest p99 of any population in any whole second from 2 s after that group until the next
one, which includes the nodes' return."""


def find_sustained_rate(time_series: list[dict[str, Any]]) -> int:
    rates = []
    for second in time_series:
        populations = list(second["populations"].values())
        sustained = (find_maximum(populations, "p99_ms") or 0) < LATENCY_LIMIT_MILLIS
        rates.append(sum(population["command_count"] for population in populations) if sustained else 0)
    return max(map(min, zip(rates, rates[1:])), default=0)


def group_simultaneous_faults(faults: list[dict[str, Any]]) -> list[list[dict[str, Any]]]:
    groups: list[list[dict[str, Any]]] = []
    for fault in faults:
        if not groups or fault["at_seconds"] > groups[-1][0]["at_seconds"] + SIMULTANEOUS_FAULT_SECONDS:
            groups.append([])
        groups[-1].append(fault)
    return groups


def compute_fault_figures(report: dict[str, Any]) -> dict[str, list[Any]]:
    groups = group_simultaneous_faults(report["faults"])
    start_times = [group[0]["at_seconds"] for group in groups]
    return {
        "recovery": [find_maximum(group, "recovery_ms") for group in groups],
        "max_latency": [find_maximum(group, "max_latency_ms") for group in groups],
        "after_fault": [
            find_maximum([population for second in report["time_series"] for population in second["populations"].values()
                          if round(start_seconds, 1) + RECOVERY_SECONDS <= second["second"] <= end_seconds - 1], "p99_ms")
            for start_seconds, end_seconds in zip(start_times, [*start_times[1:], math.inf])],
    }


def format_report(report: dict[str, Any]) -> str:
    populations = list(report["populations"].values())
    migrations = report["migrations"]
    figures = {
        "errors": [report["violation_count"] + report["unresolved_command_count"] + report["skipped_fault_count"]],
        "worst": [population["worst_window_p99_ms"] for population in populations],
        "p50": [find_maximum(populations, "settled_p50_ms")],
        "refused%": [100 * (find_maximum(populations, "refused_fraction") or 0)],
        "takeovers": [len(report["takeovers"])],
        **compute_fault_figures(report),
        "cores": [compute_node_cores(report)],
        "steal%": [round(100 * (report["machine"].get("steal_fraction") or 0))],
    }
    if uncross := report.get("longest_uncross"):
        figures["uncross/stream"] = [uncross["duration_ms"], uncross["stream_ms"]]
    if migrations or report["takeovers"]:
        figures |= {
            "cutover": [report["cutover_bound"]["worst_cutover_p99_ms"]],
            "response": [report["cutover_bound"]["worst_cutover_answer_p99_ms"]],
        }
    if migrations:
        figures |= {
            "moves/reversed": [len(migrations), count_reversed_migrations(migrations)],
            "delay": [migrations[0].get("surge_to_migration_ms")],
            "duration": [find_maximum(migrations, "duration_ms")],
            "pause": [find_maximum(migrations, "snapshot_max_pause_ms")],
        }
    else:
        figures["rate"] = [find_sustained_rate(report["time_series"])]
    return format_figures(figures)


def format_slow_seconds(report: dict[str, Any], limit_millis: float) -> str:
    """Returns a line for each second with a p99 above limit_millis. A node's seconds start up to 0.5 s earlier or later."""
    lines = []
    for second in report["time_series"]:
        p99_millis = find_maximum(list(second["populations"].values()), "p99_ms") or 0
        if p99_millis > limit_millis:
            stages = sorted((stage for stage in report["stage_latencies"] if stage["second"] == second["second"]),
                            key=lambda stage: -stage["p99_ms"])[:SLOW_STAGE_COUNT]
            lines.append(f"\n  {second['second']} s: p99={format_value(p99_millis)} lag={format_value(second['send_lag_p99_ms'])} "
                         + " ".join(f"{stage['stage']}={format_value(stage['p99_ms'])}@{stage['slowest_thread'].partition('/')[0]}"
                                    for stage in stages))
    return "".join(lines)


def run_scenario(label: str, launcher: Path | None, arguments: argparse.Namespace) -> str:
    output_directory = arguments.output
    name, _, variant = label.partition(":")
    scenario_text = (ROOT_DIRECTORY / "scenarios" / f"{name}.yaml").read_text(encoding="utf-8")
    command = [str(ROOT_DIRECTORY / "beacon"), "bench", *(["--launcher", str(launcher)] if launcher else [])]
    if variant == "no-standby":
        scenario_text = re.sub(r"(?m)^cluster: \{", rf"\g<0>{NO_STANDBY_SETTINGS}, ", scenario_text)
        scenario_text = re.sub(r"(?m)^cluster:\n", rf"\g<0>  {NO_STANDBY_SETTINGS}\n", scenario_text)
        if NO_STANDBY_SETTINGS not in scenario_text:
            raise SystemExit(f"no-standby needs a cluster key: scenario={name}")
    elif re.fullmatch(r"[1-9]\d*-cores", variant):
        command = ["taskset", "-c", f"0-{int(variant.removesuffix('-cores')) - 1}", *command]
    elif variant == "no-migration":
        command.append("--no-migration")
    elif variant:
        raise SystemExit(f"unknown variant: {variant}")
    with tempfile.TemporaryDirectory(dir=output_directory) as directory:
        scenario_path = Path(directory, f"{name}.yaml")
        scenario_path.write_text(scenario_text, encoding="utf-8")
        report_path = Path(directory, "run", "report.json")
        process = subprocess.run([*command, scenario_path, "--output", report_path.parent],
                                 capture_output=True, text=True, check=False)
        if not report_path.exists():
            return f"no report: exit_code={process.returncode}: {process.stderr[-300:].strip()}"
        report = json.loads(report_path.read_text(encoding="utf-8"))
        result_directory = output_directory / f"{label.replace(':', '-')}-{report['seed']}"
        result_directory.mkdir()
        if process.returncode == 0:
            shutil.move(report_path, result_directory)
        else:
            report_path.parent.rename(result_directory)
        summary = format_targets(report) if arguments.targets else format_report(report)
        return summary + format_slow_seconds(report, arguments.slow_seconds)


def run_floor() -> str:
    return subprocess.check_output([ROOT_DIRECTORY / "tools" / "order_path_floor.sh"], text=True).strip()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, epilog=LEGEND)
    parser.add_argument("labels", nargs="+", metavar="SCENARIO[:no-standby|:N-cores|:no-migration]")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--output", type=Path, default=ROOT_DIRECTORY / "output" / "runs")
    parser.add_argument("--slow-seconds", type=float, default=math.inf, metavar="MILLIS",
                        help="also print each second with a higher p99, with the generator's lag and the slowest stages")
    parser.add_argument("--targets", action="store_true", help="print the figures of summarize_report.py --targets")
    parser.add_argument("--launcher", type=Path, action="append", dest="launchers", metavar="FILE",
                        help="start the nodes from this beacon script; with several, the runs alternate")
    parser.add_argument("--floor", action="store_true", help="run the C model before each round and after the last")
    arguments = parser.parse_args()
    arguments.output.mkdir(parents=True, exist_ok=True)
    for _ in range(arguments.runs):
        if arguments.floor:
            print("floor", run_floor(), flush=True)
        for scenario_label in arguments.labels:
            for node_launcher in arguments.launchers or [None]:
                print(scenario_label, *([node_launcher] if node_launcher else []),
                      run_scenario(scenario_label, node_launcher, arguments), flush=True)
    if arguments.floor:
        print("floor", run_floor())
