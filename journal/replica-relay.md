# Cuts between journal replicas

## Problem

A writer that reached two voters could not commit if those two did not reach each other. The liveness check failed 7 of 207 draws
([partial cuts](partial-cuts.md)). `ReplicaCutTest` shows two causes: a lagging replica copied only from a peer, and two voters kept
different incarnation vectors after a third had registered its restart with one of them.

## Options

| Option | Result |
|---|---|
| The writer reads the missing entries and appends them | Not built. It needs a search for the point of divergence, and a second copy of `CatchUp`. |
| **The writer forwards the replica's own reads, and each new vector** | Built, without state in the writer. All three tests pass, and so do 2,000 seeds from 7710000 with such cuts drawn. |

At first a takeover through the relay exceeded 0.5 s: its new term cancelled the copy, which then tried the silent routes again. A timeout
now moves every copy to the next route.

The changed timing also exposed that `declare-lost --accept-data-loss` worked only if the copy ended before the declared peer responded again.

A learner still needs direct links to both peers.
