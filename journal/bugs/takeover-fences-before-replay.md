# A takeover fenced a serving owner before the end of its replay

- **Status:** Fixed in the simulator. On real processes, `weak-source` without standbys [still misses the bound](../measurements.md#before-050-alternately-with-040), and shows no gain in the response.
- **Found by:** the project's own notes, K22, and a trace of its expected failure in steps of 50 ms.
- **Symptom:** a pair without a standby left a starved partition, and responses took about 260 ms. The test blamed the starved owner, which
  mostly answered within 50 ms. The long wait began at the fence.
- **Cause:** a successor counted as caught up within `max_unapplied_entry_count` (32,768) entries of the journal's end, and fenced then. Forwarded commands and cancels waited for that replay.
- **Fix:** it first replays in passes (`ReplayPasses`), until at most `round_work_units` entries remain or a pass gains less than a quarter. A reader that has received nothing for 25 ms
  does not delay the fence, because only the takeover's commit may make its entries readable. A source that takes its pair back fences at once.
- **Failed attempt:** counting only the entries that the successor had received needed no timeout, but the p99 stayed at 231 to 266 ms. The replay was limited by its reads.
- **Result:** a p99 of 34 to 46 ms in 10 seeds. With orders instead of the workload's cancels it is 42 to 65 ms, which is the [miss of a paused source](cutover-bound-on-paused-source.md).
- **Cost:** after a crash, the round trips of the fence no longer overlap the end of the replay.
- **Tests:** `EvacuationTest.shouldRespondWithinTheBoundUntilAPairWithoutAStandbyHasLeft`, `ReplayPassesTest`.
