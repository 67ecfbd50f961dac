# Subscribers of a feed that regenerates

## Problem

After both feeds had lost their disks, subscribers got only heartbeats. `promise-check` with the `retention` profile (seed 510008, 8 cores)
showed 10.6 s of silence and 108 violations. The log showed two causes. Six pairs shared four slots. And all replays together advanced one
slice of 512 entries per round, on the feed's busy event loop, so books with 35,000 outcomes held their slots for 8 s.

## Changes

- The slots are per pair while the replays use under half of their memory.
- Replays run on workers, and skip to the reader's position at full speed.
- A subscriber that has waited 2 to 3 s gets a retryable disconnect, because the other feed may have the outcomes. The replay continues.

They were measured only together: the same run then had 3.2 s of silence and no such violation. The longest resume fell from 19.1 to 11.8 s,
which includes the feeds' downtime. In that run, loading one checkpoint still took 3.8 s in a process that had just started.

Not built: copying a gap from the other feed. It does not help when both have lost it.

## 400 resumes

400 sessions each missed one report, spread over 19M outcomes that the feeds had deleted, and reconnected at once. One 8-core machine ran all
nodes and 207,000 commands/s, and was saturated. The median had its report after 7.5 s and the last after 11.7 s (one run).

## CPU

Each block of 512 outcomes went to the two workers by itself. With batches of 16 blocks or 20 ms, those threads use 0.20 instead of 0.44 cores
in `slice` (one run each). Forwarding the owner's payload to the second feed without encoding it again would save about 0.06, and was not built.
