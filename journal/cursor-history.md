# How a cursor identifies its history

## Problem

After `journal restore` or an accepted loss, a pair reuses outcome sequences. A book subscriber that came back with `after_sequence` 7 from the discarded
history was resumed at the new history's 7, and kept a bid that no longer existed. A session could keep a lost fill and miss the one that replaced it. Four
partial checks existed, each for one protocol; that of market data was a map in the feed's memory.

## The identifier

Only the chosen option was built.

| Option | Result |
|---|---|
| Never reuse a sequence | Would protect old clients completely, but the outcome stream is documented as consecutive, and the clients of 0.3.0 treat a gap as a protocol violation. |
| A history number and each pair's last common sequence, in the catalog | Only an owner knows that sequence, so the catalog trails the pair, and every server would need proof that its copy is new enough. It also misses old disks that nobody has noticed. |
| Login generations that skip ahead at a restore | Would cover sessions only. With 27 bits, two restores of one backup get disjoint ranges only from a clock and a limit on the login rate. |
| The timestamp of the cursor's outcome (chosen) | Every report already has it, and the outcome stream, FIX and the nodes already used it ([lost entries](lost-entries.md)). |

Market data cannot compare an arbitrary outcome's timestamp: feeds end their batches at different outcomes, and a trades cursor can be hours old. Its
`history_id` is the timestamp of the epoch that produced the outcome. An epoch has one writer, so that and the sequence identify the outcome, and a book keeps one
number per epoch.

## Cursors without an identifier

Nothing records how far a discarded history went, so every sequence from the first discarded one is ambiguous forever. That bound is one number in the pair's
state (`HistoryBounds`). A writer marks `EPOCH_START` if the replicas report a raised disk generation, so the bound precedes every reused sequence in the same log,
and needs neither the catalog nor a feature level. Owners put it in each `OutcomeBatch`, which costs 8 bytes. `Cursors` has the rule.

After `accept-loss` the bound is 1. The loss may be noticed only when a feed returns, after any number of takeovers, and only clocks could say which of them began
the new history. The coordinator's order carries the acceptance, because a takeover can reach the replicas before the acceptance does.

## Costs and limits

- A client without timestamps can never again resume from a recent cursor on such a cluster. It is refused, and the protocol page says how it continues.
- A binary or WebSocket resume with missed reports reads the outcome at its cursor only if the pair has a bound. That outcome can be days old, and regenerating it for
  every session would slow each gateway failover. Until someone notices three old disks, such a resume is checked only by the chain's links.
- Restore an old backup, trade, and then restore a newer backup of the original history. The second restore's disks hold no trace of the history in between, so its cursors
  without a timestamp pass below the newer backup's end. A surviving feed or ZooKeeper reports that history as lost, which sets the bound to 1.
  An independent model-run check showed this on market data, which now resumes no cursor without `history_id` after any restore. For sessions and streams a refusal
  ends the client, and would also hit the valid cursors of a complete backup, which arrive as the same bytes. Refusing both [was tried and undone](bugs/cursor-of-intermediate-history.md).
- A restore under 0.3.0 wrote no mark. The bound is then the pair's first epoch after the upgrade.
- Order identifiers and FIX `ExecID`s are still reused. They are not positions, and `export order` prints the time and account of what it finds.

Unique order identifiers were examined again, and not built. An `orderId` is the sequence of its entry, which the protocol documents, and `export order`, the matcher's scans and the checkers rely on. It has 48 bits
in the book. No node knows how far a discarded history went, so a new history would have to jump by a clock or at random, and 48 bits leave room for neither to be safe. Cursors without a timestamp need the same jump.

## A failed attempt

`LoginAccepted` first always ended with the timestamps. The protocol allows new block fields and messages, but not new groups, and two of the bug scripts' clients
read the rest of the frame as cursors. The group is now sent only to a client whose own cursors have the field.
