# The link from an owner to the feeds

## Problem

The owner sent every 116-byte outcome to each of two feeds: 250 of its 579 bytes per command. After the partition was split into
stages, its event loop was the limit, mostly in the kernel. And if both feeds were cut from one owner, a session with a missed
report could not log in, while `status` showed nothing.

## Options

| Option | Result |
|---|---|
| Feeds always replay the journal, and the owner sends nothing | Not built. Every feed would hold every book and match every command, and `beacon replay` would compare two replays instead of what an owner published. |
| LZ4 or the stored column encoding on the link | Not built. They take [111 to 207 ns per outcome](feed-storage.md#encoding) and need large batches, which gateway frames do not have. |
| Differences from predictions, as varints without byte loops (chosen) | `OutcomeCodec`, for gateways too. |
| The second feed subscribes to the first, with a cursor | Not built. The first would need a second publisher, with catch-up and a history check. |
| The first feed forwards live batches, without a cursor (chosen) | The second starts at the owner, which checks its history. It leaves the owner once a relayed batch equals what it has, and returns after a gap or silence. |

The relay's timeout of 160 ms is shorter than the owner's retention of 250 ms, so a paused first feed causes no regeneration on the second.

`FeedBenchmark`, one run on the 32-core VM, with synthetic cancel-heavy flow from 6,000 sessions: 17.1 bytes per outcome. One feed
received and stored all of 4,000,000 outcomes/s on one pair for 8 s, with its event loop 50% busy and no relay.

The codec is slower than intended. The owner encodes each outcome twice, which a profile of `capacity` showed as 45% of its event
loop, and that scenario's highest step did not rise. Three alternating runs, in ns per outcome:

| Version | Encode | Decode |
|---|---|---|
| One varint write per field, without branches | 57, 64, 69 | 73, 75, 79 |
| All differences first, then a loop over those that are not 0 | 83, 53, 80 | 88, 51, 70 |

## A faster codec, and short acks

Encoding the feed's copy on a worker helped little: a saturated owner outran the worker, and then encoded that copy itself.

| Change | Why |
|---|---|
| Length codes in one header, as for [entries](entry-encoding.md), and unchecked accesses | A varint's length was on the critical path of the next one |
| 8 values in every record, and 8 more behind one branch | Most acks have no fill, no new timestamp and no other login |
| A gateway's acks omit the fields that repeat its command | The client order identifier alone took up to 8 bytes |
| One pass for all subscribers with the same cursor, in runs for one gateway | Each round visited every subscription: 100 in `venue`, for about one outcome |

In the profiles of `capacity`, a gateway's copy took 100 ns per command before and 40 after. The changes were not timed separately.
Not built: encoding once and copying the bytes to both frames. A record could then not be relative to the previous one, and a
gateway would get whole acks.

A gateway needs only acks of commands that it holds, and a session that resumes reads whole acks from a feed. The simulation
completes each short ack from the journal's entry, and compares it with every other delivery of that outcome.

The owner's bytes per command at 1.0M/s in `capacity`, from its sockets' counters over 1.4 s without a checkpoint:

| To | 8d37aaa | 741e661 |
|---|---|---|
| Three journal replicas | 204 | 70 |
| Feeds | 250 | 22 |
| Gateways | 125 | 15 |
| Total | 579 | 107 |

An owner without a standby also uploads two copies of each checkpoint. At a low rate per pair, the frame headers dominate.

## A feed that hears no owner

Relaying cannot help when all feeds are cut. After 1 s of silence a feed therefore opens a journal reader at its last entry,
and loads the book only if a later entry exists. An ownerless or idle pair thus costs no memory.

`FeedRelayTest` requires these delays at the second feed's subscriber, in simulated time:

| Fault | First outcome | Later outcomes |
|---|---|---|
| The first feed is killed | 30 ms | |
| It is paused or cut off | 200 ms | |
| Only it is cut from the owner | 1 s | 20 ms |
| Both are cut from the owner | 1.5 s | 100 ms |

A cost that was not intended: when owners take long to start, as after a change of the snapshot format, feeds that lack the last
outcomes replay the same journals at the same time.
