# Reconnect bursts: a time budget for connection set-up

## Problem

The worst window of `mass-cancel` was its 8,000 simultaneous reconnects, which delayed and refused the orders of other
sessions. A shard handled all its closes in one round, then all accepted sockets, then all logins. The first shard also
accepted for the whole process, up to 1,024 sockets per round.

## Options

| Option | Result |
|---|---|
| A fixed number of connections per round | Failed earlier: a saturated shard has long rounds, so clients timed out in the backlog and came again |
| Limit the logins that wait for their fences | Not built: logins that wait for a pair without an owner would block all others |
| **One acceptor thread, and a time budget per round (`TimeSlicedQueue`)** | Chosen |

The budget is half of the time that the round spent on other work, and at least 100 µs, which [later became 3 ms](gateway-failover.md#the-order-of-the-reconnects). It covers registering a socket,
input before authentication, a close by the peer, and a client's own connects and closes. Epoll is level-triggered, so
deferring an event needs no system call. `LoginScheduler` limits fences and replayed messages in the same proportion.

## Measurements

A shortened `mass-cancel`: the surge and two bursts, 4 s and 6.5 s after the warm-up, on code that was still being
compiled. One run each, with 7 to 8% steal time; `perf` ran during the second burst of the new version. The parts were
not measured separately.

| Version | p99 of the hot pair in the two seconds, ms | Commands refused during the first burst |
|---|---|---|
| Before | 325, 92 | 117 |
| After | 22, 33 | 0 |

## Wrong guess

The first version kept the fixed limit of 32 replay steps per round. After a gateway's failure the survivor's rounds
take up to 18 ms, and 750 resumes per shard then need 24 of them. See [gateway failover](gateway-failover.md).
