# A feed served lost outcomes after a pause

- **Found by:** the project's own notes (K31), reproduced by an independent model-run check, leads-8.
- **Symptom:** A feed that was paused while the journal was rolled back served outcomes whose sequences the pair had reused.
- **Cause:** It verified its streams again only once it had reconnected to a replica.
- **Fix:** After a pause it serves nothing until the journal has confirmed its last entry. A drop copy from sequence 0 now waits for any
  verification too; it used to start at the first outcome.
- **Test:** `LostEntriesTest.shouldNotServeLostOutcomesBetweenPauseAndReconnection` and `DropCopyStartTest`.
- **Cost:** a feed that pauses while it reaches no replica serves nothing until it reaches one, like a restarted feed.
- **Limit:** a feed that runs throughout, but reaches neither a replica nor an owner, cannot learn of the loss.
- **Script:** its copy also empties ZooKeeper, whose record would otherwise stop the pair before the trigger.
