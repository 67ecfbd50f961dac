"""Stalls and cutover latency, as the recorded sessions saw them. stall_check.py decides which stalls are violations."""
import math
from bisect import bisect_right

# The window of `cutover_p99_ms` in docs/scenarios.md.
BEFORE_SEAL_SECONDS, AFTER_EPOCH_START_SECONDS = 0.01, 0.1
EVENT_GAP_SECONDS = 2


def merge_stalls(stalls):
    """Takes (start, end, session name) of each wait. Returns the start and the longest wait of each overlapping set."""
    merged, merged_end = [], -math.inf
    for start, end, name in sorted(stalls):
        if start > merged_end:
            merged.append(dict(start_time=round(start, 1), seconds=0, wait_count=0))
        merged_end = max(merged_end, end)
        merged[-1]["wait_count"] += 1
        if end - start > merged[-1]["seconds"]:
            merged[-1].update(seconds=round(end - start, 1), session=name)
    return merged


def group_pair_events(events):
    """Takes (Unix time, pairId) of each event. Returns the groups in which each is within EVENT_GAP_SECONDS of the last."""
    groups, previous_time = [], -math.inf
    for unix_time, pair_id in sorted(events):
        if unix_time - previous_time > EVENT_GAP_SECONDS:
            start_time = unix_time
            groups.append(dict(start_time=round(start_time, 1), seconds=0, pair_ids=[]))
        groups[-1]["seconds"] = round(unix_time - start_time, 1)
        groups[-1]["pair_ids"].append(pair_id)
        previous_time = unix_time
    return groups


def summarize_cutover_latency(latencies, handoffs):
    """Takes (Submission, seconds to its result), and Streams.handoffs."""
    samples = []
    for submission, seconds in latencies:
        pair_handoffs = handoffs.get(submission.pair_id, ())
        index = bisect_right(pair_handoffs, (submission.send_time + BEFORE_SEAL_SECONDS, math.inf))
        if index and submission.send_time <= pair_handoffs[index - 1][1] + AFTER_EPOCH_START_SECONDS:
            samples.append(seconds)
    samples.sort()
    return dict(command_count=len(samples), **{
        f"p{percent}_millis": round(samples[math.ceil(len(samples) * percent / 100) - 1] * 1000, 1)
        for percent in (50, 99) if samples})
