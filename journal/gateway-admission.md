# Gateway admission and fairness

## Problem

A pair can be slower than its traders for 5 ms (a cutover), 500 ms (a failover) or minutes (overload). The first must refuse
nothing. In the last, memory and latency must stay bounded, cancels must pass, and one session must not take the pair's
whole capacity. Only a command that was never forwarded may be refused.

## Options

Only the chosen design was built; the others were rejected by argument.

| Option | Result |
|---|---|
| Stop reading the client's socket | Cancels and other pairs' commands wait behind the blocked pair, and the delay is hidden in socket buffers. |
| One queue per pair, bounded by length | 10,000 commands are 50 ms of a hot pair and 3 s of a normal one. A flooding session fills it for everyone. |
| Refuse on arrival when the oldest command is too old | At 5 times capacity, commands admitted during the first 50 ms wait 250 ms. The refusal is no earlier either, since it follows the earlier results. |
| **One queue per session and pair, round robin, expiry at the front** | Chosen. |

While credits are free and nobody waits, a command goes straight into the pair's window. Otherwise sessions receive free
credits in turn, and every 4 ms the orders older than the bound are refused. Cancels are in a second queue, merged by
request sequence, so expiry never walks over them and they never overtake.

A single bound of 50 ms would make that the permanent latency of an overloading session, and of its results on all other
pairs. As in CoDel, the bound drops to 10 ms once a session's queue has not been empty for 500 ms. The test is per
session: with a test per pair, one flooding session would make a short cutover refuse everyone's orders.

`AdmissionTest` simulates a pair that commits 10,000 commands/s, one session that offers 50,000/s and one that offers
500/s. The small session has no refusal. The large one has 45 to 60 ms of unresolved commands after 400 ms, and under 20 ms
after 700 ms. A cutover of 39 ms at 200,000 commands/s refuses nothing.

## Cost of a command

One shard over loopback, with a partition that acknowledges at once and has no journal. The machine had 32 cores and a
load average of 10 to 23 from other work. CPU is that of the shard's thread, including the kernel.

| Load | Acks/s | CPU per command | Runs |
|---|---|---|---|
| 4 connections, 1,000 commands in flight each | 2.8 to 3.5 million | 0.29 to 0.34 µs | 4 |
| 750 sessions, 40,000/s spread evenly | 40,000 | 22 µs | 2 |
| 750 sessions, 80,000/s | 80,000 | 11 µs | 1 |
| 3,000 sessions, 160,000/s | 158,000 to 164,000 | 6 µs | 3 |

The first row allocates 0.00 bytes per command. A command with its own socket read and write costs 22 µs, three quarters
of it in the kernel. Above about 45,000/s the shard keeps up only because its rounds get longer and each system call
carries more commands, which costs latency. The first default of two shards was therefore too low for 160,000 commands/s
per gateway; it is four. Latency was not measured here.

## What failed

**A saturated shard starved its own partition link.** The transport read each connection once per round, 256 KiB for a
partition. With 3,000 busy clients a round takes tens of milliseconds, so acks were limited to 36,000 to 55,000/s. The
windows stayed full, and the gateway refused over 100,000 orders of a pair that was idle.

Allowing 16 reads per round gave 164,000/s once, and 26,000 to 39,000/s in the next five runs. Netty reads again only after
a read that filled its buffer, and the socket's receive buffer starts at half that size. Reading again after any read of
16 KiB or more gave 158,000 and 159,000/s without a refusal.

**A limit on messages per client and round** was built into the session and removed. The transport's one read of 32 KiB
per client already provides it.
