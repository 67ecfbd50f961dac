# Searches by time omitted outcomes after a pair's timestamps decreased

**Found by:** known issue K26, and the independent model-run check, review-3.

**How it showed:** After a move to a partition whose clock was 20 s behind, `ReplaySince` replayed nothing. After one that was 10
minutes ahead, `export trades` omitted a trade and exited with 0.

**Cause:** Timestamps come from each owner's wall clock. The replay assumed that they ascend, and the export that they decrease by
at most 5 minutes.

**Fix:** The state tracks the highest timestamp and the largest decrease (`TimestampBounds`), and both searches continue that much
further. A fence's outcome passes the bounds to the gateway. Snapshots of earlier releases are recomputed, so the bounds cover
their journals too. Forcing timestamps to ascend was rejected: it would not help those journals, one wrong clock would falsify all
later times, and `EntryMark` needs the timestamps of two histories to differ.

**Tests:** `TraderFeaturesTest.shouldReplayOutcomesThatPrecedeAnOlderTimestamp`,
`ExportQueriesTest.shouldExportTradesOnBothSidesOfAClockStep`.

**Cost:** 24 bytes in a snapshot, and one comparison per outcome. `export trades --to` first replays from the newest checkpoint. A
search reads as much more as the largest decrease, for a replay only if its time precedes the end of the last one.
