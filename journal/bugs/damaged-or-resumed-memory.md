# Memory that is resumed from an image, or damaged

These cases are outside the fault model, in which a machine's memory changes only by its own execution. They stay open.

## A resumed image of a running replica (J4)

Take two executions that are equal up to a time T, from which replica B is cut off.

1. Replica A is paused at T, and C crashes. At U the cut ends and A continues, with its connections reset.
2. A's machine is copied at T with its memory. A and C commit entry E, and then C and the writer crash. At U the cut ends, and A's image is resumed.

At U, A and B have the same memory, disks, witnesses, marks and clocks in both, and receive the same messages. The first execution is inside the fault model, and the two
voters must commit there. So they commit in the second too, without E. The same holds if A's process ends after U and an operator declares C lost, because the image has the
restart mark (`DeclareLostTest.shouldRefuseOnAMemoryImageOfAVoterThatOnlyTheLostPeerHasHeardSince`, expected to fail).

| Option, compared by argument | Result |
|---|---|
| A voter becomes a learner after a pause or a reset of its connections | It stops the first execution, and any safe threshold would be a clock. |
| A peer tells the voter the highest write number that it has received | If that peer is reachable, the voter already copies the missing commits from it within about 1 s. The check shortens that time to a round trip, and does nothing above. |
| The hypervisor's generation identifier | Not every hypervisor has one, and a checkpoint of the process alone does not change it. |

Where a node does have evidence, it is used: a coordinator's newest entry stops a takeover, the remaining peer's write number refuses `declare-lost`, and C
[reports its conflicting entries](declare-lost-without-proof.md) when it returns.

The mark also assumes that a sponsor which was declared lost or replaced has stopped. That matters only together with an image: a mark that the replica's last
process wrote proves by itself that the disk holds all that the replica acknowledged.

## A resumed image of a stopped replica, and `declare-lost`

Found by an independent model-run check of the journal's changes: `declare-lost` exited with 0, and 0 of 20 acknowledged orders remained. Replica B is down, and A's process stops at
T with a mark whose sponsor is C.

1. A stays stopped, and C's machine is destroyed. At U, A and B start, and an operator declares C lost.
2. A's machine is copied at T with its memory. A restarts and commits entry E with C, while no coordinator or feed runs. Then the writer crashes, and C's machine is destroyed.
   At U, A's image is resumed, A and B start, and the operator declares C lost.

At U, every remaining disk, witness, mark and record in ZooKeeper is the same in both, so no node has evidence of E. The command must give one answer to both. The first execution is
the ordinary loss of a quorum, and loses nothing (`DeclareLostTest.shouldKeepEveryEntryIfBothRemainingDisksMatchTheirMarks`). The second is
`DeclareLostTest.shouldRefuseOnAMemoryImageOfAStoppedReplicaWhoseSponsorIsLost`, which is expected to fail.

The command could refuse both, by requiring that the remaining peer is the mark's sponsor. That was compared by argument, and not built. A sponsor keeps its peers' write numbers only in memory,
so it would also have to be a voter, and then the learner recovers without any declaration. Every declaration to a learner would thus need `--accept-data-loss`. That flag keeps no further entry. It makes the
possible loss explicit, at the cost of a reconciliation, a review of the keys and C's disk after each loss of a quorum. An operator gets the same refusal by rebooting a resumed machine.

## Book memory that is damaged before a snapshot (J7)

The evidence exists, because a replay of the journal gives the right book. No fix is built.

| Option, compared by argument | Result |
|---|---|
| Validate links when loading | It misses a wrong price, quantity or allowance, and the owner has traded on the damaged book before any snapshot. |
| Check each checkpoint against an independent replay | It finds the damage only afterwards, so published outcomes can still be wrong. |
| Two matchers that agree on each outcome before it is published | A complete fix, at twice the memory and a further round trip for each order. |

`SnapshotTest.shouldRejectAWrongLinkWithinThePageTable` is expected to fail. Error-correcting memory is the precaution, and `beacon replay` compares a feed's outcomes with the journal.
