# Exports

A back office needs trades by time, one order's history and the book at a sequence number.

| Source | For | Against |
|---|---|---|
| A feed's outcome stream | No matching for recent data | No index by time and no book. Beyond its retention the feed replays the journal, beside traders' resumes. |
| A replay in the command's process (chosen) | One path for any age, and no load on a feed | The time follows the entries since the checkpoint, not the rows printed. |

Only the second was built. A scan walks back through the checkpoints until one precedes its range. It ends when the reader's
staleness is below the scan's age, which needs two replicas, so one lagging replica cannot shorten an export.

Timestamps can decrease at a change of owner. A running maximum would partition time exactly, but is not in a checkpoint. The scan
filters by each trade's own timestamp instead, and reads 5 minutes more at both ends.

On a journal of 10.7M entries, the export had the 293,353 trades and 2,129,320 resting orders that `beacon replay` counted. Beside other
work, one run each: the replay command took 8.2 s, trades 7.5 s as CSV and 8.9 s as JSON Lines, and the book 6.8 s.

## Thousands of pairs

The journal of `restart-long-tail` has 4,000 pairs and 7.7M outcomes, which a matcher replays in about 2 s. On a heavily loaded machine, an export of one small pair took 2.7 s, nearly
all of it start-up. The largest pair's trades took 3.4 s, and its 2.1M resting orders 6.9 s. The gap was in the export of all pairs: each pair opened three connections to list its
checkpoints, loaded them from the newest back, and waited for several round trips, one pair after another.

Now 16 scans open together and share those connections, while only the first prints. A book above 4 MiB waits for its turn. A range without a start loads no checkpoint.
The two changes were not timed separately.

| All pairs, one run each, with identical output | Before | After |
|---|---|---|
| All trades | 33 s | 11 s |
| The trades of five seconds | 96 s | 12 s |

In the last cell the new build could not read the older build's checkpoints, and replayed from the first entry.
