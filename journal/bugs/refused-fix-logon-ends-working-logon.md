# A refused, delayed FIX `Logon` ended the working logon

- **Found by:** an independent model-run check, protocols 4.
- **How it showed:** One replica had missed the working logon. A delayed `Logon` was refused, and the working connection was closed when that replica's link returned.
- **Cause:** A takeover learned of the current writer from the first conflict with its own fence. If that came from the lagging replica, it fenced with the working logon's term, and that replica granted it.
  One conflicting replica ends a writer.
- **Fix:** The gateway first reads the promises of a quorum (`PromiseReader`), with a fence for an epoch that every release refuses. This replaces the round trips of the first, failing term.
- **Overlapping logons:** A logon that completed between that read and the fence was still ended, because both had selected the same epoch. A model-run reading of the manual's caveats found that.
  From feature level 3 on, the epoch's handoff count is the `Logon`'s time, so the lagging replica admits the later writer. A takeover that adopts an entry of its own term selects the next term, because the session
  registry orders logons by their terms. Below that level the count stays 0: the writer of a gateway of release 0.4.0 would otherwise lose every tie. The time wraps every 12 days, and two logons on either side of that millisecond have the wrong order.
- **Test:** `LateLogonTest.shouldKeepALogonThatOneReplicaHasMissed` and `shouldKeepALogonThatFollowsTheReadOfTheDelayedOne`, and `TakeoverPriorityTest`.
- **Still open:** Overlapping logons below feature level 3. `LateLogonTest.shouldKeepALogonThatFollowsTheReadOfTheDelayedOneBeforeTheFinalization` is expected to fail.
