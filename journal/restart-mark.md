# Voting with one peer after a restart

## Problem

A started replica cannot tell its disk from an old copy, so it waited for both peers. While one zone was down, a crash of a second
replica therefore stopped the group until an operator ran `declare-lost`.

## Options

Only the last was built. The others were compared by argument, and by removing its checks.

| Option | Result |
|---|---|
| A mark in tmpfs, with any one peer | It loses entries where the old rule loses none. Copy the stopped machine's disk and memory, restart with peer A, commit with A, restore the copy, and restart with peer B. B never heard of the later incarnation. |
| Two restarted replicas accept each other's marks | Two restored images, or an image and an old disk, then outvote the only current disk. |
| No mark: the two running replicas raise the silent one's incarnation, so that each holds every commit | It needs no tmpfs, but a replica that was only cut off becomes a learner. If a peer fails as the cut ends, the group stops where it commits today. |
| **A mark that exists only during an outage, and names the one peer that may confirm it** | Chosen. Each incarnation that follows a mark registers with that peer, alone or with both. |

The price is that a replica which stopped before the outage began still waits. With both peers responding, it cannot know which one will remain.

The mark holds a hash of the state, not a position in a segment. A start archives its segments, so a position would have needed a new
field in the archive files. The hash is a sum over the logs, which an append updates with twelve multiplications. No file is written
while both peers respond.

## The image of a running voter

Such an image brings back a process that votes without its later entries, with or without a mark. Under the old rule, restarting that
process before it reached anyone made it safe. The first version of the mark lost entries there: the sponsor was cut off, the voter committed
with the returned peer, and the image's mark then looked like that of an ordinary restart.

| Option | Result |
|---|---|
| The voter sends the sponsor each write number, and the sponsor confirms only a process that it heard until its connection closed | Built, and it passed the three counterexamples. A reset or a quick restore still looks like the end of a process, so a losing case remained. |
| Each reply waits for the sponsor's confirmation | Safe, but adds a round trip to every commit of an outage. |
| **A marked voter's replies form no quorum with the absent peer** | Chosen. It needs no clock and no message: the reply's vector omits that peer's incarnation. |

The exclusion ends when the sponsor has answered a comparison with a higher write number. If the sponsor fails first, the group stops although
two replicas vote. That costs nothing if the absent peer's process ended, because its successor needs the sponsor anyway. So a closed
connection creates a mark at once, and silence only after 30 s. `ReplicaRejoinTest` then showed that a peer which only the writers reach must not be excluded,
so each writer reports the voters that it reaches.

The argument assumes that a sponsor which an operator has declared lost or replaced does not still run.

## Cases without a proof

Three cases of `TwoReplicaAvailabilityTest` stay open. In each, A and S are replicas that respond, X is the silent one, and the deciding replicas see the same in both executions.

| Case | Execution in which a vote is safe | Execution in which it loses an entry |
|---|---|---|
| A restart within 30 s of X's silence | X is cut off, and A's process restarts. | An image of A is taken. A commits an entry with X that S does not get. X is cut off, and A restarts from the image. A loads the same disk and mark, and S has heard the same. |
| X returns after S, the sponsor, has failed | S has ended, and A commits with X. | S is cut off, and its connections are reset. An image of A is taken, and A commits with X. Then X is cut off, A restarts from the image, and S confirms its mark. |
| A reboot during X's outage | A boots with its current disk. | A boots with a copy from before it committed an entry with X alone. The mark is gone, and the witness may be as old, because it is not synced. |

The first two conflict: the quorums {A, S} and {A, X} share only A, which an image rolls back. So A can permit a restart with S alone, or commits with X alone, but not both. These attempts were built and removed:

| Attempt | Passes | Fails |
|---|---|---|
| A mark without a sponsor counts with the peer that answers | The restart within 30 s | `shouldWaitWithAMemoryImageOfAVoterThatHeardBothPeers`: a committed entry is lost |
| A silent peer is down after 2 s | The restart within 30 s, after 5 s | `shouldCommitWithAPeerThatReturnsFromAShortSilenceAfterTheOtherHasFailed`: the second case then starts after 2 s |
| A releases a sponsor that is down | The return of X | `shouldNeitherCommitNorGrantWithoutASponsorThatCouldConfirmAnImage`: two writers start in one epoch |

Two designs could narrow the cases, and are not built:

- A mark with a sponsor could be a record in the write-ahead log, and so survive a reboot. A disk with that record has everything from before the exclusion, and the sponsor has every later commit.
  It needs a new record, and a write number that changes only when the mark is withdrawn. It also lets a disk vote with one peer although it may lack what it has acknowledged, which the rule for old disks forbids.
- A process that is stopped on purpose could name a sponsor as its last action, because it commits nothing afterwards. That would not cover a crash.

## Evidence

Each check was removed in turn: the exclusion and the write number from the final design, and the others from the first version. The random
simulation, with 200 seeds, found none of the eight removals that it ran with, so each has a case in `RestartMarkTest`.

| Removed | Failing case |
|---|---|
| The comparison of the hash | An old disk that lacks an entry, or a promise |
| The promise in the hash | An old disk that lacks a promise |
| The hash of the batch being written | A kill during a sync no longer recovers |
| The named sponsor | An image whose later incarnation only the absent peer knows: an entry is lost |
| The sponsor's vector and write number | An image of an earlier incarnation: an entry is lost |
| The sponsor's write number | An image of a running voter: an entry is lost |
| The exclusion | An image of a voter that its sponsor stopped hearing: an entry is lost |
| The sponsor must vote | An image, and a sponsor with an old disk |

`OldJournalDisksIT` restarts a real replica with its disk, with an old disk, and with an old disk and mark.
