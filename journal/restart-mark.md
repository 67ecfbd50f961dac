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

## What remains

A memory image of a *running* voter brings back a process that votes without its later entries, with or without a mark. Restarting that
process before it reached anyone used to make it safe. That still holds unless the image was taken during an outage, the sponsor heard
no later write, the absent peer returned and committed with the replica, and is absent again. The mark and the sponsor then look exactly as after an ordinary restart.
The witness is in the same image, so only the coordinators' newest known commit shows the loss. The manual therefore says to reboot such a machine.

## Evidence

Each check was removed in turn. The random simulation, with 200 seeds, found none of these removals, so each has a case in `RestartMarkTest`.

| Removed | Failing case |
|---|---|
| The comparison of the hash | An old disk that lacks an entry, or a promise |
| The promise in the hash | An old disk that lacks a promise |
| The hash of the batch being written | A kill during a sync no longer recovers |
| The named sponsor | An image whose later incarnation only the absent peer knows: an entry is lost |
| The sponsor's vector and write number | An image of an earlier incarnation: an entry is lost |
| The sponsor's write number | An image of a running voter: an entry is lost |
| The sponsor must vote | An image, and a sponsor with an old disk |

`OldJournalDisksIT` restarts a real replica with its disk, with an old disk, and with an old disk and mark.
