# A pair that crashes its partitions

## Problem

In `memory-limit` one book ended its owner, its standby and then every other partition within 5 s. A memory budget removes
that cause, but any deterministic failure in replay would do the same. A partition reports an exception that it survives. For
a process that disappears, the coordinator cannot tell a crash from `kill -9`.

## Options

| Option | Result |
|---|---|
| Stop a pair after n lost owners, until an operator resumes it | Rejected by reasoning. It stops the innocent pairs of those partitions too, and any pair in a kill test. |
| Only delay each further takeover | Rejected by reasoning. The pair still stops every partition, more slowly. |
| Retry only on empty partitions | Rejected by reasoning. After a rolling outage many pairs are suspects, and the first to recover occupies the partition. |
| Attribute the loss, then retry only where the pair has already stopped a process | Chosen. It needs no operator, and a wrong verdict ends with the restart of one partition. |

A suspect is loaded by itself, on the partition with the fewest pairs, so that the third loss has one explanation. Stopping
after two would stop a healthy pair in an ordinary double fault.

In `QuarantineTest`, with five partitions, the pair stops three. The other nine pairs have owners after 1 s.

## What failed

- Every loss during a quarantine lengthened the delay. Killing and restarting each new owner once per second then stopped a
  healthy pair at the sixth or seventh kill. A retry that has served no longer counts.
- The failures expired while the pair had an owner. A pair that crashed only its standbys then stopped all four other
  partitions in 200 s. A quarantine now ends only with a new stable copy.

## The delay grew without retries

Seed 21183358 at a3529c1 killed a healthy pair's partitions three more times within 1.3 s of its quarantine. Each counted as a
failed retry, so the pair waited 30 s although every partition was running again. Only a failure after the delay now lengthens it.

## Cuts and crashes

Each failing seed with a network cut had added a rule about which silence to attribute. The failure detector now decides:
a partition that a gateway still hears, or that fell silent with another, is cut off, and that is no failure of its pairs. A
single partition that nobody hears may hang or be cut off. A defect in replay fails in the same way each time, so hangs and
crashes are counted separately. If a cut hides all restarted partitions, the pair may go to any other.
