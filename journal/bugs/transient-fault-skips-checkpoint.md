# A transient fault made a copy replay from the first entry

- **Found by:** a model's reading of the code.
- **Symptom:** A standby that was ordered during a quorum loss, or whose transfers were interrupted, replayed the whole journal. A takeover
  then waited for it.
- **Cause:** A load treated silent servers and failed transfers as a lack of checkpoints.
- **Fix:** `RepeatedCheckpointLoad` repeats such a load every second, for checkpoints ahead of the replay. A partition then replaces its
  copy, and other replays restart. Waiting instead was rejected: an unreadable file would stop the pair for good.
- **Test:** `CheckpointTest.shouldLoadCheckpointThatAnOutageHasHidden`,
  `PairTransitionTest.shouldReplaceAReplayFromTheFirstEntryOnceACheckpointIsReachable`.
- **Cost and limits:** Both states are charged during the second load. `export` does not repeat a load, and is then only slower.
