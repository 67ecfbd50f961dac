#!/usr/bin/env python3
"""Creates one API key per account argument through the admin API, and prints them."""

import argparse

from migrate import COMMIT_TIMEOUT_SECONDS, add_access_arguments, create_admin_client


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("account_ids", nargs="+", type=int)
    parser.add_argument("--read-only", action="store_true")
    parser.add_argument("--privileged", action="store_true")
    parser.add_argument("--transfer", action="store_true")
    add_access_arguments(parser)
    arguments = parser.parse_args()
    admin = create_admin_client(arguments)
    permissions = {name: True for name in ("read_only", "privileged", "transfer") if getattr(arguments, name)}
    for account_id in arguments.account_ids:
        body = {"account_id": account_id, **permissions}
        response = admin.send_request("keys", body, timeout_seconds=COMMIT_TIMEOUT_SECONDS)
        if not response:
            raise SystemExit(f"no coordinator created a key: {account_id=}")
        print(response["key"])


if __name__ == "__main__":
    main()
