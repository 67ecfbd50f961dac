#!/usr/bin/env python3
"""Upgrades a loaded cluster from this build to the one of next_release.py, and checks the recorded history."""

from __future__ import annotations

import argparse
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
import textwrap
from pathlib import Path
from typing import Any

from next_release import ROOT, build_next_release
from steps import PLANS

DIRECTORY = Path(__file__).resolve().parent
SLOWEST_SECOND_COUNT = 15
ZERO_KEYS = ("violation_count", "unresolved_command_count", "disconnect_cancel_count", "skipped_fault_count")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", choices=PLANS)
    parser.add_argument("--scenario", type=Path, default=DIRECTORY / "short.yaml")
    parser.add_argument(
        "--output", type=Path, default=ROOT / "output" / "upgrade", help="replaces an earlier run there"
    )
    parser.add_argument("--scale", default="1", help="as in beacon bench")
    parser.add_argument("--old-launcher", type=Path, default=ROOT / "beacon")
    parser.add_argument("--new-launcher", type=Path, help="a result of next_release.py; by default it is built")
    return parser.parse_args()


def write_cluster_file(scenario: Path, cluster_directory: Path) -> Path:
    section = re.search(r"^cluster:\n((?: .*\n)+)", scenario.read_text(), re.MULTILINE)
    if section is None:
        sys.exit(f"the scenario has no block named cluster: scenario={scenario}")
    shutil.rmtree(cluster_directory, ignore_errors=True)
    cluster_directory.mkdir(parents=True)
    cluster_file = cluster_directory / "cluster.yaml"
    cluster_file.write_text(textwrap.dedent(section[1]))
    return cluster_file


def print_slowest_seconds(time_series: list[dict[str, Any]]) -> None:
    """The steps' output has the same times."""
    p99_by_second = {
        row["second"]: max(population["p99_ms"] or 0 for population in row["populations"].values())
        for row in time_series
    }
    seconds = sorted(sorted(p99_by_second, key=lambda second: p99_by_second[second])[-SLOWEST_SECOND_COUNT:])
    print("Slowest seconds (p99 in ms):", ", ".join(f"{second}: {p99_by_second[second]:.0f}" for second in seconds))


def check_report(report_file: Path) -> bool:
    report = json.loads(report_file.read_text())
    print_slowest_seconds(report["time_series"])
    populations = [population for population in report["populations"].values() if population["worst_window_p99_ms"]]
    worst = max(populations, key=lambda population: population["worst_window_p99_ms"])
    figures = {key: report[key] for key in ("accepted_command_count", "never_accepted_command_count", *ZERO_KEYS)}
    figures["refused_fraction"] = report["overall"]["refused_fraction"]
    figures["steal_fraction"] = report["machine"]["steal_fraction"]
    figures.update({key: worst[key] for key in ("worst_window_start_seconds", "worst_window_p99_ms")})
    print(", ".join(f"{key}={value}" for key, value in figures.items()))
    return all(report[key] == 0 for key in ZERO_KEYS)


def main() -> int:
    arguments = parse_arguments()
    output_directory = arguments.output.resolve()
    old_launcher = str(arguments.old_launcher.resolve())
    new_launcher = str((arguments.new_launcher or build_next_release(output_directory / "next-release")).resolve())
    cluster_file = write_cluster_file(arguments.scenario, output_directory / "cluster")
    os.environ["BEACON_CLUSTER"] = str(cluster_file)
    steps = "exec " + shlex.join([str(DIRECTORY / "steps.py"), arguments.plan, old_launcher, new_launcher])
    bench_directory = output_directory / "bench"
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The nodes would outlive this process.
    try:
        subprocess.run([old_launcher, "cluster", "start"], check=True)
        # Only the new build's reference matcher knows both rules versions.
        bench = subprocess.run(
            [
                new_launcher,
                "bench",
                arguments.scenario,
                "--scale",
                arguments.scale,
                "--attach",
                cluster_file,
                "--output",
                bench_directory,
                "--run",
                steps,
            ],
            check=False,
        )
    finally:
        subprocess.run([new_launcher, "cluster", "stop"], check=True)
    return 0 if check_report(bench_directory / "report.json") and bench.returncode == 0 else 1


if __name__ == "__main__":
    sys.exit(main())
