# A refused, delayed FIX `Logon` ended the working logon

- **Found by:** an independent model-run check, protocols 4.
- **How it showed:** One replica had missed the working logon. A delayed `Logon` was refused, and the working connection was closed when that replica's link returned.
- **Cause:** A takeover learned of the current writer from the first conflict with its own fence. If that came from the lagging replica, it fenced with the working logon's term, and that replica granted it.
  One conflicting replica ends a writer.
- **Fix:** The gateway first reads the promises of a quorum (`PromiseReader`), with a fence for an epoch that every release refuses. This replaces the round trips of the first, failing term.
- **Limit:** A logon that completes between that read and the fence can still be ended in this way.
- **Test:** `LateLogonTest.shouldKeepALogonThatOneReplicaHasMissed`.
