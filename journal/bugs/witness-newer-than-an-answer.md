# A learner reported an entry as lost that a peer held

- **Found by:** the random simulation.
- **Symptom:** After one emptied disk, a third replica reported a lost entry, which stops the group's pairs until an operator accepts the loss.
- **Cause:** The learner had one peer's answer, and was then cut off. The peers committed an entry, and the second one lost its disk. Its answer had that entry in its witness
  and an empty log, so the learner looked for the entry in logs from before the commit.
- **Fix:** A peer's witnessed entry that the adopted logs lack is reported only after a further pass over both peers, which starts once the entry is known.
- **Test:** `WitnessTest.shouldNotReportAWitnessedEntryThatIsNewerThanAPeersAnswer` failed without the fix, and the seed passes with it.
