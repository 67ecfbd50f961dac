# Fencing only the pairs that a session uses

This is a design. Nothing in it is built or measured.

## Problem

Only a pair knows whether a session has used it, so a login without state fences every pair. That costs one journal entry and one session record per pair, and the
login waits for every unavailable pair. A resume that omits a cursor cannot be noticed either.

## Design

- Before a login's first command on a pair, the gateway commits `SESSION_USE` in the registry, which refuses an old generation. Either the next login learns of the
  pair, or the command is never sent.
- An entry, a record and an outcome each hold a bitmap of 256 pairs, so a mass cancel of 4,000 pairs needs 16 entries. Bytes 56 to 63 of `SessionExtensions` are free
  for the head of a session's list and its completeness mark. The records need one more snapshot table.
- A pair is recorded when `AdmissionQueue` would forward the command, not when it arrives. An order that is refused on an unavailable pair would otherwise make later
  logins wait for that pair. The wait for a working registry must not count toward `max_queue_delay_millis`.
- A set is complete from a first login, or once a login that fenced every pair has recorded its chains. A login without a connection position clears the mark, because its
  gateway records nothing.
- Cursors in a login declare their pairs in advance, which keeps a kill-switch key independent of the registry.

## Open points

- A restore or an accepted loss must invalidate every set. `historyBreak` in the registry's `EPOCH_START` shows that one has happened, but every later takeover repeats it.
  The entry would need the disk generation itself.
- A session's state for pair 0 must stay out of `Session.pairsById` after the login, or a client could send commands to the registry.
- The simulator's liveness probes must use their pairs before the faults start, because a first command would need the registry.
