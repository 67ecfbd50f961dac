# Measuring the lag of the sink

**Problem.** With the sink stopped, the REST API listed a cancelled order as open, and nothing told the client or the operator. The sink's heartbeat showed only that it ran, so a sink that was
behind also [delayed an account stream's new pairs](bugs/account-stream-waits-for-unserved-pair.md) without `new_pairs_delayed`. An outcome stream did not name its end, so an idle pair looked like a late one.

| Option | Result |
|---|---|
| The age of the last stored outcome | It compares two machines' clocks, and grows on an idle pair. |
| The feed sends each stream's end on a timer | The message waits behind the backlog in the sockets, for a time that the sink cannot measure. |
| A new request for the end | A feed of 0.5.0 closes the connection permanently at an unknown message. |
| **The feed names the end before its response to a heartbeat** | Chosen. Each pair's connection already sends one a second, and a feed of 0.5.0 ignores the optional field that asks for it. |

The sink notes when it sent the heartbeat, and is complete up to that time once it has the named outcome. The time of its pair list bounds the pairs that it does not know yet. It stores the earliest of these
times in the existing column `sink_heartbeats.time`, converted to the database's clock. The schema is therefore unchanged, and the sink and the API of 0.5.0 work on it in any combination. All four combinations copied and served trades from a cluster of 0.5.0, whose feeds leave a new sink's lag growing.

**Costs.** The lag is an upper bound. It includes up to 1.1 s between two heartbeats. Under a backlog, one probe runs at a time, so it can be twice the true value. One late pair raises the lag of every response.
It omits outcomes on their way from the owner to the feed; a feed names no end once that may exceed 2.5 s.

**The monitoring port has no default,** because one machine can run several sinks, and a fixed port would stop the second one after the upgrade. The systemd units set it.

**Tests.** `StreamEndTest`, `ReaderFailuresIT.shouldNotResumeNewPairsBeforeAStartedSinkHasCopiedThem` and `ReaderOperationIT.shouldShowABlockedAndAStoppedSinkToTheOperatorAndInResponses`.
