#!/usr/bin/env python3
"""Runs a command, and kills it as soon as a member of --role is draining. Exits with 1 if the command ends first."""

import argparse
import subprocess
import time

from migrate import add_access_arguments, create_admin_client

POLL_INTERVAL_SECONDS = 0.002


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_access_arguments(parser)
    parser.add_argument("--role", required=True)
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    admin = create_admin_client(arguments)
    earlier_members = set((admin.send_request("upgrade") or {}).get("draining_members", ()))
    with subprocess.Popen(arguments.command) as process:
        while process.poll() is None:
            members = set((admin.send_request("upgrade") or {}).get("draining_members", ())) - earlier_members
            if any(member.startswith(arguments.role) for member in members):
                process.kill()
                print(f"killed in the drain of {sorted(members)}")
                return
            time.sleep(POLL_INTERVAL_SECONDS)
    raise SystemExit(f"the command ended before a drain: role={arguments.role} exit_code={process.returncode}")


if __name__ == "__main__":
    main()
