# Each new leader replayed the whole catalog log

- **Status:** Fixed. [Checkpoints in the log](../../docs/formats/catalog.md#checkpoints) have since removed the limit below, and its test passes.
- **Found by:** the project's own notes, K7.
- **Symptom:** an election took longer with every change of the catalog: 15 journal reads after 100 changes, and 124 after 1,000.
- **Cause:** a coordinator opened the log only once it was elected.
- **Fix:** every coordinator follows the log from its start. An election fences the log, verifies the last entry that was read, and replays
  the rest. If the journal lacks that entry, as after a restore, the replay starts again. A checkpoint was not built: most of a large
  log is keys, which a checkpoint would contain too.
- **Test:** `RecoveryCostTest.shouldElectLeaderWithoutReplayingEveryCatalogChange`. It counted reads until the killed leader had restarted,
  which now includes that follower's reads after the election. It now counts until another coordinator leads, with the same limit, and
  fails without the fix.
- **Cost:** each follower holds the key registry, 20 bytes per key, and has one reader on journal group 0.
- **Limit:** a coordinator that has just started, or has just ended a term, reads the whole log before it can lead.
- **Attempt, not kept:** each coordinator stored the catalog, the records and the keys with the last entry's mark every 2,048 entries, and
  continued from there if the journal still had that entry. The test below passed, with 92 reads instead of 895. But the simulated time
  until a leader was 1,520 ms with and without it, after 100 and after 2,000 changes, because the replay overlaps the election. A real restart
  with 600,000 keys took 12.5 s in total (catalog-log.md). That gain did not justify a second stored copy of the key registry, in a new
  format, which every restore and exchanged disk must invalidate correctly.
- **Test of the limit:** `RecoveryCostTest.shouldLeadAfterARestartWithoutReplayingEveryCatalogChange` failed: three
  restarted coordinators sent 59 journal reads until one leads after 100 changes, and 893 after 2,000.
