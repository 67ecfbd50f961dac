# A repeated FIX report has other identifiers than its first copy

- **Status:** Fixed for a restore from feature level 3 on. Open for an accepted loss and for old disks.
- **Found by:** reading the code; reproduced in the simulator.
- **How it showed:** Group 0 came back on old disks, and the pair's own group was intact. The order that had been accepted with `OrderID` and `ExecID` `1-3` was reported again with `PossResend=Y` as `1-3-dfct6xgwuhfq`.
  Its `ClOrdID` was lost with the session's log, so neither field identified it. A loss that is accepted for both groups has the same effect. `journal restore` of group 0 alone had it only for a group that got its first pair after the backup.
- **Cause:** An identifier gets its suffix from the pair's first ambiguous sequence on. An accepted loss lowers that to 1, also for the outcomes that were reported without a suffix before. Old disks of group 0 start such a history in every group.
- **The restore's trigger:** An independent model-run check of the fix of FIX restatements found it on real processes, in 4 of 4 runs. The fill `2-5` was repeated as `2-5-do77m4xdtijt`.
  `LossAcceptances.requireNewHistory` stores an acceptance by itself for a group of which the restored catalog knows no entry. It also needs ZooKeeper's records to lack the group's entries.
- **Its fix:** That acceptance replaces a `journal restore` that could not reach the group, and precedes the group's first takeover. Its pairs therefore record `RESTORE`, and only later sequences are ambiguous.
  A reserved `lastTimestampNanos` marks it, so the mark reaches every coordinator without a new field. It needs feature level 3, because a partition of 0.4.0 waits for no generation and would record no break.
  The tests are `ImportedPairTest.shouldRepeatTheIdentifiersOfAGroupsFirstPair`, `shouldNameTheNewHistoryInANewOrderOfAGroupsFirstPair` and `shouldNameTheHistoryInEveryReportOfAGroupsFirstPairAfterLaterOldDisks`.
- **Test:** `RolledBackLogTest.shouldRepeatTheIdentifiersOfAnIntactPairAfterOldDisks` is expected to fail. `shouldRepeatTheIdentifiersOfAnIntactPairAfterARestore` is the control.

None of these was built:

| Option | Why not |
|---|---|
| No suffix on a repeated report | The same replay has the new history's outcomes, whose identifiers would equal lost ones. A client would drop a real fill. |
| A suffix from the first `EPOCH_START` that records a loss | It is stable, but needs a second bound in the snapshot and in `OutcomeBatch`. The outcomes between an exchange of disks and its detection would then reuse lost identifiers. |
| A suffix on every identifier | It is stable and unique, and so the only complete fix. It changes the documented form for every client, also on clusters that never lose anything. |

No rule that keeps the documented form can be right in both of these runs, which give the gateway the same log, catalog and outcomes. In one, the pair's group was intact, and the client has the first copy of `1-3`, so
the repeat must have no suffix. In the other, the pair's group came back on old disks and traded before that was noticed. The client has a lost `1-3`, so the new one needs a suffix.

The same two runs exist for `accept-loss`. Both have group 0 on old disks, and evidence of a loss in the pair's group that names only another pair, so the operator accepts the same report.
In one, this pair lost nothing. In the other, it lost `1-3`, whose only holders were on the old disks too, and assigned that sequence again while the evidence's holder was down. If no gateway had reported the new outcome,
the repeat is its only report. The session's log that would tell the runs apart is lost with group 0.
