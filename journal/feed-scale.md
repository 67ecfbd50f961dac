# Feeds with thousands of pairs

## Problem

`long-tail` at a fifth of its rate, with a feed killed, the other paused and a partition killed, on a machine with three times more runnable threads than cores: the feeds started 3,400 regenerations, logged
"disk is behind" 15 times, and never caught up. The disk was not the cause.

| Cause | Evidence | Change |
|---|---|---|
| A block took 58 KiB and one slot of the write queue and the cache, even for one outcome | The queue of 2,048 overflowed at 65,000 commands/s | A block grows with its content, and limits count bytes. 10,000 blocks of one outcome take under 5 MB. |
| Each poll visited every subscription | 27% of the profile's samples | A subscription at the end of its stream waits until the stream activates it |
| Each pair had a tick, and a relayed heartbeat | Two frames per pair and second | `HeartbeatGroup`: one heartbeat per owner or relay. Only a pair without one has ticks. |
| Each gap was regenerated, with three new connections for its checkpoint | 3,400 regenerations | `PeerCopier` reads the gap from the pair's other feed. The same run then had 272, for 6,600 gaps. |
| A pause or a replica's return compared all pairs with the journal at once, with 12 requests each | 8% of the samples | 64 at a time after a reconnection, and 3 in total after a pause |
| A starved owner is silent, so the feed replayed all of its pairs at once | 14% of the samples after the other changes | At most 8 replays per journal group are starting |
| A starved relay times out again and again, and each change costs the owners a message per pair | Not measured | A relay is used again after 3 s without a timeout |

The shares are from one profile each, and the changes were not timed separately.

On an idle 32-core machine, `long-tail` at its full rate had one feed killed for 3 s and the other paused for 3 s. The two commits ran alternately, and also differ by other changes.

| | bc182c24 | fa13d99d |
|---|---|---|
| Regenerations | 1,887, 3,279, 2,203 | 34, 1, 1 |
| "disk is behind" | 54, 67, 59 | 0 |
| Finished within the load's duration plus 62 s | 0 of 3 | 3 of 3, without a violation |
| Highest p99 of any population in a second from the kill on | No report | 37, 55, 36 ms |

The 55 ms were in the second in which the paused feed continued.

## Copies and histories

Another feed may still hold a discarded history. Comparing one overlapping outcome would prove the history only for a range next to a stored one. Each response
instead names the sender's last entry, and the receiver stores it only if that is its own last entry or the journal has it.

## A wrong guess

With one heartbeat per relay, an idle pair has no batch at which the second feed could leave the owner. I assumed that waiting for the next outcome was harmless, but `FeedRelayTest`
requires one copy from the owner. The first feed now announces each stream's end when a relay starts.

## An idle feed

One run each, with 40 and 10,000 pairs: the feed's thread used 33 and 34 ms of CPU per second, the process had 132 open files in both, and its live heap was 19 and 62 MB.

## Both feeds pause

One run on an overloaded machine had resumes of 25 s, and another had subscriptions that stayed silent for 6 s. The silence has a cause that the simulator reproduces: its timeout counted
the ticks of a timer, so rounds of 400 ms doubled it. It now reads the clock.

The resumes were not reproduced. In `feed-outage`, with 4,000 pairs and spare cores, the slowest command took 3.0 s with both feeds paused for another 3.5 s, and 274 ms after a feed had
lost its disk (one run). In `FeedScaleTest`, a session of 1,000 pairs resumes 645 simulated ms after the feeds continue, although each frame takes them 100 µs.
