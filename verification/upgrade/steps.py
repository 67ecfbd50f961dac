#!/usr/bin/env python3
"""The operator's side of check_upgrade.py, which `beacon bench --run` starts. Usage: steps.py PLAN OLD_LAUNCHER NEW_LAUNCHER"""

from __future__ import annotations

import json
import os
import random
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, Callable

from next_release import VERSION

# After a checkpoint's header, its first record's header and the chunk's magic number.
SNAPSHOT_VERSION_OFFSET = 48
TIMEOUT_SECONDS = 120


def require_condition(condition: bool, message: str) -> None:
    if not condition:
        sys.exit(f"FAILED: {message}")


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        require_condition(time.monotonic() < deadline, f"waited {TIMEOUT_SECONDS} s for {description}")
        time.sleep(0.05)


def run_command(launcher: str, *arguments: str, expected_exit_code: int = 0) -> None:
    exit_code = subprocess.run([launcher, *arguments], check=False).returncode
    require_condition(exit_code == expected_exit_code, f"{' '.join(arguments)}: exit_code={exit_code}")


def read_json(launcher: str, *arguments: str) -> Any:
    return json.loads(subprocess.run([launcher, *arguments, "--json"], stdout=subprocess.PIPE, check=False).stdout)


def read_version(launcher: str) -> str:
    return subprocess.run([launcher, "--version"], stdout=subprocess.PIPE, text=True, check=True).stdout.split()[-1]


class Operator:
    def __init__(self, old_launcher: str, new_launcher: str) -> None:
        self.old_launcher = old_launcher
        self.new_launcher = new_launcher
        self.data_directory = Path(os.environ["BEACON_CLUSTER"]).parent / "data"

    def run_forward(self) -> None:
        self.upgrade_cluster(self.new_launcher)
        self.finalize_upgrade()

    def run_round_trip(self) -> None:
        self.upgrade_cluster(self.new_launcher)
        self.upgrade_cluster(self.old_launcher)
        self.run_forward()

    def run_interrupted(self) -> None:
        self.interrupt_upgrade(self.new_launcher, "partition-1", "command")
        self.upgrade_cluster(self.old_launcher)
        self.run_forward()

    def run_zones(self) -> None:
        """Follows the runbook for systemd. The scenario has `zones: 3`, so zone N has zookeeper-N."""
        for zone in read_json(self.new_launcher, "status")["zones"]:
            members = [*zone["members"], f"zookeeper-{zone['name']}"]
            run_command(self.new_launcher, "zone", "drain", zone["name"])
            leader_name = read_json(self.new_launcher, "status")["coordinator"]
            require_condition(leader_name not in members, f"{leader_name} leads in a drained zone")
            run_command(self.new_launcher, "cluster", "stop", *members)
            run_command(self.new_launcher, "cluster", "start", *members)
            status = read_json(self.new_launcher, "status", "--wait-seconds", str(TIMEOUT_SECONDS))
            require_condition(status["ready"], f"problems={status['problems']}")
            run_command(self.new_launcher, "zone", "undrain", zone["name"])
        self.finalize_upgrade()

    def run_kills(self) -> None:
        """Each fault happens while the upgrade drains or restarts a member."""
        for launcher, drained_name, victim in (
            (self.new_launcher, "coordinator-1", "journal-2"),
            (self.new_launcher, "partition-0", "partition-0"),
            (self.new_launcher, "partition-1", "leader"),
            (self.new_launcher, "partition-2", "partition-0"),
            (self.new_launcher, "gateway-0", "command"),
            (self.old_launcher, "partition-1", "command"),
            (self.new_launcher, "gateway-1", "gateway-1"),
        ):
            self.interrupt_upgrade(launcher, drained_name, victim)
        self.run_forward()

    def interrupt_upgrade(self, launcher: str, drained_name: str, victim: str) -> None:
        record = self.data_directory / ".upgrade"
        with subprocess.Popen([launcher, "cluster", "upgrade"]) as command:
            try:
                wait_until(
                    lambda: command.poll() is not None or (record.exists() and record.read_text() == drained_name),
                    f"the drain of {drained_name}",
                )
                require_condition(command.poll() is None, f"the upgrade ended before the drain of {drained_name}")
                time.sleep(random.uniform(0, 0.1))
                if victim == "leader":
                    victim = read_json(launcher, "status")["coordinator"]
                print(f"Killing {victim} in the step of {drained_name}", flush=True)
                if victim != "command":
                    run_command(launcher, "cluster", "stop", victim)
                    time.sleep(1)
            finally:
                command.kill()

    def upgrade_cluster(self, launcher: str) -> None:
        run_command(launcher, "cluster", "upgrade", "--timeout-seconds", str(TIMEOUT_SECONDS))
        status = read_json(launcher, "upgrade", "status")
        versions = {member["release"]["version"] for member in status["members"]}
        require_condition(versions == {read_version(launcher)} and not status["draining_members"], str(status))

    def finalize_upgrade(self) -> None:
        """The migration afterwards transfers the new state, which has a new snapshot layout in next_release.py."""
        old_versions = self.read_snapshot_versions()
        require_condition(len(old_versions) == 1, f"before the finalization: snapshot_versions={old_versions}")
        run_command(self.new_launcher, "upgrade", "finalize")
        run_command(self.old_launcher, "cluster", "upgrade", expected_exit_code=1)
        pair = next(pair for pair in read_json(self.new_launcher, "status")["pairs"] if pair["pair_id"] == 1)
        for action in ("drain", "undrain"):
            run_command(self.new_launcher, "member", action, f"partition-{pair['owner_partition_id']}")
        if read_version(self.new_launcher) == VERSION:
            wait_until(lambda: max(old_versions) + 1 in self.read_snapshot_versions(), "a checkpoint in the new layout")

    def read_snapshot_versions(self) -> set[int]:
        versions = set()
        for path in self.data_directory.glob("journal-*/checkpoints/**/*.checkpoint"):
            try:
                with path.open("rb") as file:
                    versions.add(file.read(SNAPSHOT_VERSION_OFFSET + 1)[-1])
            except FileNotFoundError:
                pass  # A newer checkpoint has replaced it.
        return versions


PLANS = {
    "forward": Operator.run_forward,
    "round-trip": Operator.run_round_trip,
    "interrupted": Operator.run_interrupted,
    "zones": Operator.run_zones,
    "kills": Operator.run_kills,
}

if __name__ == "__main__":
    PLANS[sys.argv[1]](Operator(sys.argv[2], sys.argv[3]))
