#!/usr/bin/env python3
"""Kills, pauses and slows the members of a cluster on this machine, within the fault model of docs/guarantees.md."""
from __future__ import annotations

import argparse
import contextlib
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from client import Environment
from disabled_accounts import disable_account_temporarily
from large_auction import LargeAuction
from migrate import add_admin_arguments, create_admin_client
from record import parse_address
from stall_check import append_fault_interval
from zone_network import ZONE_COUNT, cut_zone, get_member_zone

HOT_PAIR_ID = 1
ACTIONS = dict(mixed=("kill", "pause", "pause", "wipe"), migration=("kill", "pause", "pause", "pause"),
               overload=("kill", "restrict", "restrict", "restrict", "restrict"), retention=("wipe",),
               uncross=("kill", "pause", "pause"), deadlines=("kill", "pause", "pause", "brief_pause", "brief_pause"),
               zones=("kill", "pause", "power_loss", "wipe", "restrict", "cut", "cut_inbound", "cut_outbound", "flap", "cut_and_restart"))
FLAP_COUNT = 6
# A pause of this length causes no takeover.
BRIEF_PAUSE_SECONDS = 0.2
AUCTION_PAIR_IDS = (3, 4)
MAX_UNCROSS_FAULT_DELAY_SECONDS = 0.1
UNCROSS_MIGRATION_SECONDS = 0.5
SNAPSHOT_MIGRATION_FRACTION = 0.2
REPLICA_START_SECONDS = 8
READY_TIMEOUT_SECONDS = 60
# A restricted process runs briefly between stops that are shorter than the failure detector's timeout.
RESTRICTED_RUN_SECONDS, RESTRICTED_STOP_SECONDS = 0.005, 0.15


class FaultInjector:
    """Each select_ method returns the members that one fault hits together."""

    def __init__(self, arguments):
        self.arguments, self.admin, self.random = arguments, create_admin_client(arguments), random.Random(arguments.seed)
        self.status_changes: threading.Thread | None = None

    def list_members(self, role):
        return sorted(path.name for path in self.arguments.data_directory.glob(f"{role}-*"))

    def select_role(self, role, count=1):
        return self.random.sample(self.list_members(role), count)

    def select_leader(self):
        response = self.admin.send_request("leader")
        return [response["coordinator"]] if response else []

    def select_migration_parties(self, *party_names):
        """Starts a migration of the hot pair, and returns at a random time in its course."""
        for _ in range(50):
            if record := self.admin.request_migration(HOT_PAIR_ID, self.random.randrange(self.arguments.partition_count)):
                time.sleep(self.random.uniform(0, self.arguments.migration_seconds))
                return [f"partition-{record[f'{name}_partition_id']}" for name in party_names]
            time.sleep(0.1)
        return self.select_role("partition")

    def migrate_repeatedly(self, pair_id: int, partition_ids: list[int]) -> None:
        """An uncross lasts about as long as one migration, so a single request would rarely meet it."""
        admin, deadline = create_admin_client(self.arguments), time.monotonic() + UNCROSS_MIGRATION_SECONDS
        while time.monotonic() < deadline:
            if admin.request_migration(pair_id, partition_ids[0]):
                partition_ids.reverse()

    def select_uncross_parties(self, *party_names: str) -> list[str]:
        """Starts a large uncross and migrations of its pair, and returns at a random time in their course."""
        arguments, pair_id = self.arguments, self.random.choice(AUCTION_PAIR_IDS)
        environment = Environment(arguments.gateways, self.admin.tls_context, [], [], self.random, threading.Event(), None)
        auction = LargeAuction(environment, create_admin_client(arguments), arguments.auction_key_file.read_text().split())
        if self.status_changes:
            self.status_changes.join()
        auction.collect_orders(pair_id)
        status = self.admin.send_request("status") or dict(pairs=[])
        source, target = next(((pair["owner_partition_id"], pair["standby_partition_id"]) for pair in status["pairs"]
                               if pair["pair_id"] == pair_id), (0, -1))
        if target < 0 or self.random.random() < SNAPSHOT_MIGRATION_FRACTION:
            target = self.random.choice([index for index in range(arguments.partition_count) if index != source])
        threading.Thread(target=self.migrate_repeatedly, args=(pair_id, [target, max(source, 0)])).start()
        time.sleep(self.random.uniform(0, MAX_UNCROSS_FAULT_DELAY_SECONDS))
        # The response to the change can come after the uncross has ended.
        statuses = ("OPEN", "HALTED", "OPEN") if "halt" in party_names else ("OPEN",)
        self.status_changes = threading.Thread(target=lambda: [auction.set_trading_status(pair_id, name) for name in statuses])
        self.status_changes.start()
        if "disable" in party_names:
            account_id = self.random.choice(auction.account_ids)
            threading.Thread(target=disable_account_temporarily, args=(create_admin_client(arguments), account_id)).start()
        time.sleep(self.random.uniform(0, MAX_UNCROSS_FAULT_DELAY_SECONDS))
        return [f"partition-{index}" for name, index in (("source", max(source, 0)), ("target", target)) if name in party_names]

    def select_hot_owner(self):
        status = self.admin.send_request("status") or dict(pairs=[])
        return [f"partition-{pair['owner_partition_id']}" for pair in status["pairs"]
                if pair["pair_id"] == HOT_PAIR_ID and pair["owner_partition_id"] >= 0] or self.select_role("partition")

    def select_zone(self, members: list[str]) -> list[str]:
        """Returns the zone of the first of `members`, or a random zone. Its journal replica is last, so a wipe hits it."""
        zone = get_member_zone(members[0]) if members else self.random.randrange(ZONE_COUNT)
        return [member for role in ("partition", "gateway", "feed", "coordinator", "zookeeper", "journal")
                for member in self.list_members(role) if get_member_zone(member) == zone]

    def create_selections(self):
        if self.arguments.profile == "zones":
            return [lambda: self.select_zone(self.select_migration_parties("source")),
                    lambda: self.select_zone(self.select_migration_parties("target")),
                    lambda: self.select_zone(self.select_leader() + self.select_migration_parties())]
        if self.arguments.profile == "uncross":
            return [lambda names=names: self.select_uncross_parties(*names) for names in (
                (), ("source",), ("target",), ("source", "target"), ("halt", "source"), ("disable", "source"))] + [
                lambda: self.select_uncross_parties("source") + self.select_role("journal"),
                lambda: self.select_uncross_parties() + self.select_role("gateway") + self.select_role("feed")]
        partition_selections = [
            lambda: self.select_migration_parties("source"),
            lambda: self.select_migration_parties("target"),
            lambda: self.select_migration_parties("source", "target"),
            lambda: self.list_members("zookeeper") + self.select_hot_owner(),
        ]
        if self.arguments.profile == "migration":
            return partition_selections
        if self.arguments.profile == "overload":
            return [self.select_hot_owner] * 4 + [lambda: self.select_role("gateway"), lambda: self.select_role("journal", 2)]
        if self.arguments.profile == "deadlines":
            return [self.select_hot_owner, lambda: self.select_role("journal", 2)] * 3 + [
                lambda: self.select_migration_parties("target"), lambda: self.select_hot_owner() + self.select_role("gateway")]
        if self.arguments.profile == "retention":
            return [lambda: self.list_members("feed"), lambda: self.select_role("gateway") + self.list_members("feed"),
                    lambda: self.select_role("feed") + self.select_hot_owner()]
        return partition_selections + [
            lambda: self.select_migration_parties("source") + self.select_role("gateway"),
            lambda: self.select_migration_parties("target") + self.select_role("journal"),
            lambda: self.select_leader() + self.select_migration_parties("source"),
            lambda: self.select_migration_parties() + self.select_role("gateway"),
            lambda: self.select_migration_parties() + self.list_members("coordinator"),
            lambda: self.select_role("gateway") + self.select_role("feed"),
            lambda: self.select_role("gateway") + self.select_role("journal"),
            lambda: self.select_role("journal") + self.select_role("zookeeper"),
            lambda: self.list_members("feed"),
        ]

    def signal_members(self, members, signal_number):
        for member in members:
            os.kill(int((self.arguments.data_directory / member / ".pid").read_text().split()[0]), signal_number)

    def pause_members(self, members, seconds):
        self.signal_members(members, signal.SIGSTOP)
        time.sleep(seconds)
        self.signal_members(members, signal.SIGCONT)

    def run_cluster_command(self, verb: str, members: list[str]) -> None:
        subprocess.run([self.arguments.beacon, "cluster", verb, *members], check=True, stdout=subprocess.DEVNULL)

    def restart_other_replica(self, zone_members: list[str]) -> subprocess.Popen:
        """Returns the start command, which may end only after the zone's return."""
        replica = self.random.choice([member for member in self.list_members("journal") if member not in zone_members])
        self.run_cluster_command("stop", [replica])
        start = subprocess.Popen([self.arguments.beacon, "cluster", "start", replica], stdout=subprocess.DEVNULL)
        with contextlib.suppress(subprocess.TimeoutExpired):
            start.wait(REPLICA_START_SECONDS)
        return start

    def inject_fault(self, members, action):
        start_time, seconds = time.time(), self.random.uniform(0.3, 4)
        print(f"{start_time:.1f} {action} {' '.join(members)} for {seconds:.1f} s", flush=True)
        if action == "pause":
            self.pause_members(members, seconds)
        elif action == "brief_pause":
            for _ in range(round(seconds / BRIEF_PAUSE_SECONDS / 2)):
                self.pause_members(members, BRIEF_PAUSE_SECONDS)
                time.sleep(BRIEF_PAUSE_SECONDS)
        elif action == "restrict":
            for _ in range(round(seconds / RESTRICTED_STOP_SECONDS)):
                self.pause_members(members, RESTRICTED_STOP_SECONDS)
                time.sleep(RESTRICTED_RUN_SECONDS)
        elif action == "flap":
            for _ in range(FLAP_COUNT):
                with cut_zone(get_member_zone(members[0]), inbound=True, outbound=True):
                    time.sleep(self.random.uniform(0, 2 * seconds / FLAP_COUNT))
                time.sleep(self.random.uniform(0, 2 * seconds / FLAP_COUNT))
        elif action.startswith("cut"):
            with cut_zone(get_member_zone(members[0]), inbound=action != "cut_outbound", outbound=action != "cut_inbound"):
                replica_start = self.restart_other_replica(members) if action == "cut_and_restart" else None
                time.sleep(seconds)
            if replica_start and replica_start.wait():
                raise subprocess.CalledProcessError(replica_start.returncode, replica_start.args)
        else:
            # A stopped process closes no connection, like a machine without power.
            self.signal_members(members, signal.SIGSTOP if action == "power_loss" else signal.SIGKILL)
            time.sleep(seconds)
            if action == "power_loss":
                self.run_cluster_command("stop", members)
            if action == "wipe":
                for member in {members[-1], *(member for member in members if member.startswith("feed"))}:
                    shutil.rmtree(self.arguments.data_directory / member)
            self.run_cluster_command("start", members)
        if self.arguments.recording_directory:
            append_fault_interval(self.arguments.recording_directory, start_time, time.time())
        self.wait_until_ready()

    def wait_until_ready(self):
        deadline = time.monotonic() + READY_TIMEOUT_SECONDS
        while True:
            time.sleep(1)
            if (status := self.admin.send_request("status")) and status["ready"]:
                return
            if time.monotonic() > deadline:
                raise TimeoutError(f"the cluster is not ready after {READY_TIMEOUT_SECONDS} s: {status and status['problems']}")

    def inject_faults(self):
        deadline, selections, actions = time.monotonic() + self.arguments.duration_seconds, [], []
        profile_actions = ACTIONS[self.arguments.profile]
        while time.monotonic() < deadline:
            selections = selections or self.random.sample(self.create_selections(), len(self.create_selections()))
            actions = actions or self.random.sample(profile_actions, len(profile_actions))
            self.inject_fault(selections.pop()(), actions.pop())
            time.sleep(self.arguments.interval_seconds)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_admin_arguments(parser)
    parser.add_argument("--beacon", required=True, help="the beacon script; BEACON_CLUSTER names the cluster file")
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--recording-directory", type=Path, help="record.py's output directory, for the times of the faults")
    parser.add_argument("--profile", choices=ACTIONS, default="mixed", help="see README.md")
    parser.add_argument("--duration-seconds", type=float, required=True)
    parser.add_argument("--interval-seconds", type=float, default=0, help="from a ready cluster to the next fault")
    parser.add_argument("--migration-seconds", type=float, default=0.15, help="the usual duration of a migration")
    parser.add_argument("--gateways", nargs="+", type=parse_address, metavar="HOST:PORT", help="for the profile uncross")
    parser.add_argument("--auction-key-file", type=Path, help="for that profile: a transfer key, and then trading keys")
    FaultInjector(parser.parse_args()).inject_faults()


if __name__ == "__main__":
    main()
