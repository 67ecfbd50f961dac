# `pair migrate` failed on a completed migration while journal group 0 was down

- **Status:** Fixed.
- **Symptom:** A pair of group 1 moved, but the command timed out. After 5 s the cluster had no leader until group 0 returned.
- **Cause:** The completion was hidden until the pair's new home had committed to the catalog's log, which is in group 0. That pending
  append made the leader resign, and no successor could open the log.
- **Fix:** `OperatorMoves` writes the record to the log and to ZooKeeper, with a revision. The first durable copy completes the command,
  and a new leader reads the newer one. A leader does not resign for a stalled log while no running partition reaches group 0.
- **Not chosen:** Reporting the completion without a durable copy. A restart of all nodes would then forget a confirmed move.
- **Remains:** A coordinator cannot *become* the leader without group 0. If the leader fails too, only takeovers continue.
- **Tests:** `CatalogGroupOutageTest`.

## Migrating after the leader fails

This stays open, and `GroupOutageControlTest.shouldMigrateAfterTheLeaderFails` is expected to fail. One design was examined, and not built: the elected coordinator runs the
migrations from its followed copy of the catalog's log, and stores moves in ZooKeeper only.

- Drains and `policy off` are only in that log. The copy can lack a confirmed one, and is empty after a restart, so automatic migrations could act against an operator's command.
- A stored move could get the revision of a logged move that the copy lacks. The next leader would then discard one of the two.
- `pair migrate` looks its pair up in the leader's catalog, which is a final answer on a symbol's absence. A coordinator without the log must not give that answer.

A fix needs each of those settings to be durable in ZooKeeper too before its command is confirmed, which needs a feature level.
