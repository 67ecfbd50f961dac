# A refused, delayed FIX `Logon` ended the working logon

- **Found by:** an independent model-run check, protocols 4.
- **How it showed:** One replica had missed the working logon. A delayed `Logon` was refused, and the working connection was closed when that replica's link returned.
- **Cause:** A takeover learned of the current writer from the first conflict with its own fence. If that came from the lagging replica, it fenced with the working logon's term, and that replica granted it.
  One conflicting replica ends a writer.
- **Fix:** The gateway first reads the promises of a quorum (`PromiseReader`), with a fence for an epoch that every release refuses. This replaces the round trips of the first, failing term.
- **Still open:** A logon that completes between that read and the fence is still ended in this way. `LateLogonTest.shouldKeepALogonThatFollowsTheReadOfTheDelayedOne` is expected to fail.
  With links of 40 to 50 ms, it showed for intervals of 60 to 200 ms between the two `Logon`s, and not for 0, 260 or 320 ms. No fix was attempted.
- **Test:** `LateLogonTest.shouldKeepALogonThatOneReplicaHasMissed`.
