#!/usr/bin/env python3
"""Checks recordings of record.py against the promises in README.md. Exits with 1 on a violation."""
import argparse
import gc
import json
import multiprocessing
from collections import defaultdict
from pathlib import Path

import timing
from binary_check import BinarySessionCheck
from disabled_accounts import check_disabled_account
from disconnect_check import check_cancel_on_disconnect
from drop_copy_check import DropCopyCheck
from elapsed_time_check import check_elapsed_times
from findings import Findings
from fix_check import FixSessionCheck
from market_data_check import MarketDataCheck
from pair_settings import check_setting_changes, read_setting_changes
from recording import read_end_sequences, read_manifest, read_records, select_traded_pairs
from revocation import check_revocation
from silence_check import check_silence, classify_stream_frame, create_market_data_classifier
from stall_check import check_stalls, read_fault_intervals
from stream_check import Streams, check_matching
from ticker_check import TickerCheck
from websocket_check import WebSocketSessionCheck

SESSION_CHECK_CLASSES = dict(binary=BinarySessionCheck, websocket=WebSocketSessionCheck, fix=FixSessionCheck)
# Forked workers inherit the streams through this list, which saves copying them.
inherited_streams = []


def check_pair(pair, market_data_path, end_time):
    """Checks the pair's market data in one recording, or its matching if `market_data_path` is None."""
    findings, streams = Findings(), inherited_streams[0]
    if market_data_path:
        check_class = TickerCheck if market_data_path.name.startswith("ticker") else MarketDataCheck
        check_class(market_data_path.stem, pair, end_time, streams, findings).check_records(read_records(market_data_path))
    else:
        check_matching(streams, pair.pair_id, findings)
    return findings


def check_sessions(directory, manifest, streams, findings):
    """Returns the timing figures."""
    stalls, latencies, cancellation_seconds, ack_times = [], [], 0, defaultdict(list)
    for session in manifest.sessions:
        check = SESSION_CHECK_CLASSES[session.protocol](session, manifest, streams, findings)
        check.check_records(read_records(directory / f"{session.name}.rec"))
        cancellation_seconds = max(cancellation_seconds, check_cancel_on_disconnect(
            session, check.login_end_times, check.order_login_indexes, streams, findings, check.absences))
        check_revocation(session, streams, findings)
        check_disabled_account(session, streams, findings)
        stalls += [(*stall, session.name) for stall in check.stalls]
        latencies += check.latencies
        for pair_id, ack_time in check.ack_times:
            ack_times[pair_id].append(ack_time)
    check_elapsed_times(manifest.sessions, ack_times, streams, findings)
    return dict(stalls=timing.merge_stalls(stalls), max_cancellation_seconds=cancellation_seconds,
                max_fault_free_stall_seconds=check_stalls(stalls, read_fault_intervals(directory), findings),
                cutover_latency=timing.summarize_cutover_latency(latencies, streams.handoffs))


def check_subscriptions(directory, manifest, streams, findings):
    """Returns the longest silence of each kind of subscriber."""
    classifiers = {"subscriber": classify_stream_frame, "market-data": create_market_data_classifier(manifest.pairs)}
    return {kind: max((check_silence(path.stem, read_records(path), classifier, streams, findings)
                       for path in directory.glob(f"{kind}-*.rec")), default=0)
            for kind, classifier in classifiers.items()}


def read_streams(directory: Path, final_directories: list[Path], findings: Findings) -> Streams:
    streams = Streams(findings)
    for subscriber_directory in (directory, *final_directories):
        if subscriber_directory in final_directories:
            streams.check_end_sequences(read_end_sequences(subscriber_directory))
        paths = sorted(subscriber_directory.glob("subscriber-*.rec"))
        if not paths:
            findings.report_violation("empty_recording", f"{subscriber_directory} has no subscriber")
        for path in paths:
            streams.add_subscriber(str(path), read_records(path))
    return streams


def check_promises(directory: Path, streams: Streams, findings: Findings) -> dict:
    """Returns the figures."""
    manifest = read_manifest(directory)
    inherited_streams[:] = [streams]
    with multiprocessing.get_context("fork").Pool() as pool:
        tasks = [(pair, path, manifest.end_time) for pair in select_traded_pairs(manifest.pairs)
                 for path in sorted([*directory.glob("market-data-*.rec"), *directory.glob("ticker-*.rec")])]
        tasks += [(pair, None, manifest.end_time) for pair in manifest.pairs]
        results = pool.starmap_async(check_pair, sorted(tasks, key=lambda task: task[0]), chunksize=1)
        streams.check_streams([session.session_id for session in manifest.sessions])
        figures = check_sessions(directory, manifest, streams, findings)
        for path in sorted(directory.glob("drop-copy-*.rec")):
            account_id = int(path.stem.removeprefix("drop-copy-"))
            DropCopyCheck(account_id, streams, findings).check_records(read_records(path), manifest.end_time)
        check_setting_changes(read_setting_changes(directory), streams, findings)
        figures["max_silence_seconds"] = check_subscriptions(directory, manifest, streams, findings)
        figures.update(takeovers=timing.group_pair_events(streams.takeovers),
                       gateway_losses=timing.group_pair_events(streams.gateway_losses))
        for pair_findings in results.get():
            findings.merge_findings(pair_findings)
    return figures


def check_recording(directory: Path, final_directories: list[Path]) -> dict:
    """Returns the report. With incomplete streams no client is checked, because its later outcomes would count as lost."""
    findings = Findings()
    streams = read_streams(directory, final_directories, findings)
    figures = check_promises(directory, streams, findings) if streams.are_complete() else {}
    return dict(figures, examples=findings.examples, counts=dict(sorted(findings.counts.items())),
                complete=streams.are_complete(), violation_counts=findings.violation_counts)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a recording with sessions")
    parser.add_argument("--final", type=Path, nargs="*", default=[], metavar="DIRECTORY",
                        help="later recordings with --until-complete, which must repeat every earlier outcome")
    arguments = parser.parse_args()
    gc.disable()  # The checks create millions of objects, and no cycles.
    report = check_recording(arguments.directory, arguments.final)
    print(json.dumps(report, indent=1))
    return int(bool(report["violation_counts"]))


if __name__ == "__main__":
    raise SystemExit(main())
