#!/usr/bin/env bash
# Builds order_path_floor.c and runs it for SECONDS (default 10). Its logs are under output/, on the disk of `beacon bench`.
# Usage: tools/order_path_floor.sh [SECONDS]
set -euo pipefail
cd "$(dirname "$0")/.."

mkdir -p output
directory=$(mktemp -d "$PWD/output/order-path-floor.XXXXXX")
trap 'rm -r "$directory"' EXIT
cc -O2 -Wall -pthread -o "$directory/order_path_floor" tools/order_path_floor.c -lm
(cd "$directory" && ./order_path_floor "$@")
