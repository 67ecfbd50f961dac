# Safety review

A model that wrote none of the code read the partition, the journal's replication and storage, the gateway's resume, the
transport and the ZooKeeper store against the invariants. It found no loss of data and no wrong answer within the fault
model. It found the stalls and limits below. Each of the first four has a test that failed with the fix removed.

## An owner that only the gateways cannot reach

Heartbeats, pings and journal probes all succeeded, so the owner kept its pairs for as long as the cut lasted.

| Option | Result |
|---|---|
| Use the closing of the data links | Not built. The transport needs 3 s, which is the whole recovery floor. |
| Ping on the data links | Not built. A backlog of outcomes on a hot pair would look like a cut. |
| Ping on a `Link` of its own | After a cut had ended, the link's pending attempt took up to 1.2 s to fail, and a takeover followed on a healthy cluster (seeds 228, 2821). |
| Ping on a connection of its own, with a new attempt every 200 ms of silence | Chosen. The test requires an ack within 2.5 simulated seconds of the cut. |

A strict majority decides, so one of two gateways cannot move a pair back and forth. The gateways must reach another
partition, or a takeover could not help.

## A gateway that needed a feed to trade

A successor's outcomes start at its snapshot or checkpoint, and an idle gateway's cursor was up to 100 ms older. If the
owner died in that interval, the gateway stopped trading the pair until a feed answered. A gateway that was paused or cut
off for longer than the retention had the same dependency.

| Option | Result |
|---|---|
| Advance every cursor before a freeze | Chosen. By itself it removes the gap from an ordinary failover, but not for a gateway that lags. |
| Skip the gap and disconnect the pair's sessions | Not built. It triggers cancel-on-disconnect, and those with missed reports still need a feed. |
| Retain more outcomes | Not built. A million take 116 MB per pair, and no count suffices after a checkpoint. |
| The owner replays the journal into a second book (`OutcomeRegeneration`) | Chosen, only while no feed is connected or after 3 s without an answer. It takes memory and a share of the owner's thread; neither was measured on a large book. |

## Seed 9998, and idle logs

Reproduced on the parent of 893add1. Replica 0 alone knew that entry 9 had committed, and its archived copy was damaged.
The takeover adopted its log, which replica 1 had to copy from entry 9. That read failed, and replica 0 could not repair
the file, because its peers serve only entries that they know to be committed. Each new term made the log of replica 0 longer.

Commit 893add1 does break this cycle, by reporting the commit in the failed read. It left one case: without a writer, as
for a FIX session that is logged out, the peer that holds the entries never reads. The file stayed damaged, and a third
replica that restarted stayed a learner. The repair now sends its peers a commit notice.

## More than 65,534 logs

Each FIX session adds a permanent log to group 0. The recovery answer counted logs in 16 bits, so one replica's restart
would have stopped the peers that answered it. The count now has 32 bits, and the 16 MiB frame holds about 400,000 logs.
Each idle log also kept a 17 KB chunk, which is now released once its entries are archived.

## Second review: unsafe defaults

A second model reread every caveat in the docs and this journal. Unless a row says otherwise, each fix below has a test that
failed with the fix removed.

### A feed that is cut off

It sent heartbeats over a book or stream that stood still, which a client cannot tell from an idle pair.

| Option | Result |
|---|---|
| Require a connection to a replica, or to an owner | Not built. The feed can be on the same side of a cut as a lagging replica or a replaced owner. The tests have both cases. |
| Compare with the replicas' committed sequence | Not built. A restarted replica can know less than has committed. |
| Books: compare with the log's end on two voting replicas (`LogFreshness`) | Chosen. It uses the polls that readers already sent. An uncommitted tail without an owner also counts as stale. |
| Streams: a heartbeat from the owner, only while the journal answers it | Chosen. Entries without outcomes rule out a comparison of sequences. |

An exception on the market data thread ended the process, and with it the resumes that need the feed. That thread now restarts.

### A repeated gateway identifier

| Option | Result |
|---|---|
| A start counter on the gateway's disk | Not built. An old copy of the disk would repeat an identifier with certainty. |
| A start counter in the journal | Not built. A shard needs its identifier before it can reach the registry. |
| Journal `GATEWAY_LOST` when a new shard subscribes | Not built. It is lost if the owner fails first, and a late copy cancels live sessions. |
| Reject a first subscription while the pair has flagged sessions or unapplied entries with that identifier | Chosen. The existing loss detection then runs. A repeat costs that shard 1 s. |

A replaced owner may lack the predecessor's last login, so it [must not admit that subscription](bugs/repeated-gateway-identifier.md).

### The takeover of 3.6 s

A new owner waits 2 s before a checkpoint, and each migration cancels the running one. Back-to-back migrations therefore
prevented every checkpoint. In the simulator, the takeover after 40 such migrations replayed all 4,235 entries. The three
slow takeovers of [the independent check](independent-check.md) fit a replay at about 450,000 entries/s; the cut only
delayed the order. It was not measured again on separate machines for this entry.

| Option | Result |
|---|---|
| Let a migration wait for the checkpoint | Not built. On a slow network that is up to 30 s. |
| Drop the wait of 2 s | Not built. The next migration would still cancel the store. |
| The source stores an overdue checkpoint after the handoff | Chosen. The test's takeover replays under 500 entries, and the new owner does no work for it. |

Regeneration had the same dependence on the log's length: with three checkpoints retained, a feed that missed more replayed
from the first entry, and resumes waited 10 s in a log of a million entries. Older checkpoints are now thinned geometrically.

### Two lost disks

The group continued from the remaining log. With a checkpoint ahead of it, each attempted takeover appended an entry, so by
reading the code the log would in the end have passed the checkpoint, and the takeover would have continued a different history.
Now two empty replicas wait for an operator, and a takeover refuses a log that is shorter than its own state or than any
sequence that the leader has seen.

The first version took a group without entries for a first start, and stalled 2 seeds of `JournalSimulationTest`: one
replica had not finished its first start when another lost its disk. A replica now learns from its peers that it never
registered. A start also deleted every unused segment, so that a second crash looked like an empty disk.

### Leaks and other wrong results

| Finding | Fix |
|---|---|
| Nodes of different releases misread each other's frames | The handshake has a protocol version. `ProtocolVersionTest` fails when a schema changes, so that someone decides on a new one. |
| With `tls.enabled`, ZooKeeper's traffic was plaintext. It has revocations and placement, and no key. | TLS on all three ports. Its test was not run without the fix. |
| With `tls.enabled`, every order still crossed the network between nodes in plaintext | `between_nodes` is the default on several machines. Its test was not run without the fix, nor were those of the next two rows. |
| A loopback cluster sent its password to an external ensemble in plaintext | The cluster file needs TLS or the opt-out. |
| Journals and outcomes had the mode of the umask | 0600, in directories of 0700. |
| A gateway or feed without a coordinator served revoked keys and disabled accounts | Partitions pass the lists on, before any route. Sending whole catalogs would be about 100 KB on each of 3,200 links. |
| `account disable` reported success after 10 load reports, even if the owner had discarded the entry | The owner confirms each entry. |
| A gateway that was cut off kept its sessions for 10 s | It disconnects them after 1 s. A cut of 2 s at 320,000 commands/s: recovery in 1,737 ms (one run of that fault alone), against 2,671 ms in `crash`. |
| FIX input that the gateway held counted as the client's silence, so a long resume never finished | The timeout is suspended, unless the client does not read. |

### Libraries and the file system

Read against the sources of ZooKeeper 3.9.6 and QuickFIX/J 2.3.1. The rows on Curator, Netty and the file system are from
reading Beacon's calls only.

| Assumption | Finding |
|---|---|
| A supplied `SSLContext` verifies ZooKeeper peers' host names | Only for clients. On quorum sockets outside FIPS mode it is the trust manager's job, so `ZooKeeperTls` uses ZooKeeper's own. |
| QuickFIX/J stores a message before it sends it, passes on an exception from `fromApp`, and requests an open-ended resend | They hold. Its silence timeout counts only processed messages; see above. |
| A stale Curator leader cannot write | It holds without relying on the latch, because each write checks a version. |
| Netty verifies host names; an interrupt does not reach a file | The first is set explicitly, and workers are never interrupted. |
| A failed `fsync` is not retried, and data that may be only in the page cache is rewritten | They hold. |
| A directory that exists is durable | Not if its creator was killed before syncing the parent. Each process now syncs it at first use. No test: the simulated disk does not model it. |
| Certificates and the CA's key are durable | They were renamed without a sync. Fixed, without a test. |

## Accepted limits

- The epoch history of each log, and a partition's set of used seals, grow by one small record per epoch.
- FIX session logs are not truncated. They share archive files with the pairs' logs, which are kept permanently, so dropping a
  prefix would free no space without rewriting those files. A resend of any age also depends on them. A logon reads only
  from the last checkpoint.
- Old copies of two journal disks are not detected if no checkpoint and no running node has seen more.
- A gateway that is paused during `account disable` can forward orders when it resumes. They can trade until the leader
  repeats the cancellation, which it does once that gateway has the catalog. Refusing them needs the account's status in the
  matching rules.
- A resume trusts the client's list of pairs. Fencing all of them would cost 1.2 million entries per failed gateway.
- A resume with missed reports waits for a feed, even if the owner still retains them.
