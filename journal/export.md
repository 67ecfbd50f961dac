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
