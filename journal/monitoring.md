# Monitoring without touching the order path

## Problem

An operator needs each pair's latency as traders see it, and Prometheus needs every node's state. A node's state belongs
to one thread, and that thread must not wait or do work on behalf of a scraper.

## Reading a node's state

| Option | Cost |
|---|---|
| The Prometheus client's counters in node logic | An atomic update per event, and a library with clocks and global state inside the simulator. |
| A task on the event loop for each scrape | The scraper decides how often the loop is interrupted, and a stalled loop gives no answer when one matters most. |
| **A sample that the loop publishes each second** | Values are up to 1 s old. |

Node logic writes to `MetricSink`, which has no dependency. The age of a sample is also the health check. Conversion to
the Prometheus model and to text happens on the HTTP thread.

Nodes other than coordinators use the JDK's HTTP server. Netty's would put other channel and buffer types into methods
that the partition's warm-up has just compiled. That is a precaution; its effect was not measured. The JVM's thread
metrics are omitted, because deadlock detection needs a safepoint.

With 400 idle pairs on one partition, on a 32-core machine with a load average above 50, measured with `curl`:

| Member | Response | First scrape | Next four |
|---|---|---|---|
| Journal | 7 KB | 89 ms | 7 to 9 ms |
| Partition | 103 KB | 174 ms | 18 to 29 ms |
| Leader, with a TLS handshake each time | 211 KB | 202 ms | 53 to 82 ms |

## Latency of a pair

A partition sees neither the gateway's queue nor a cutover's wait, so the gateways measure. Each command costs one stored
timestamp and one histogram update, from a clock that is read once per round.

Percentiles of different gateways cannot be combined, so gateways send bucket counts. An HdrHistogram with two digits
needs about 10 KB for each pair and shard. 153 fixed buckets need 612 bytes, overestimate by at most 12.5%, and only the
used ones are sent.

A histogram of acks is empty while a pair is stalled, which would look healthy. Each report therefore also has the age of
the oldest unanswered command and the refusals, and the console treats either as visible to traders.

The figure agrees with the load generator's, which adds its own send lag. In one demo at a load average above 50, the
console showed a worst p99 of 17 ms around the first migration, and the generator measured 20 ms for its cutover.

## Access

A token in the demo's URL would end up in terminal logs and browser history, and a demo that asks for a token ends before
a new user has pasted it. Reading is therefore open on loopback, and elsewhere needs a read-only token, so that Prometheus
never holds the admin token. Changes always need the admin token. There are no cookies, so another site cannot forge a
request.

Only the leader accepts changes, and a follower does not know which coordinator leads. The page asks all of them, as
`AdminClient` does, and so survives the loss of the coordinator that served it. Proxying through a follower would not.

The page is plain JavaScript modules without a build step. It creates only text nodes and attributes from data, and its
content security policy forbids inline scripts.

## Incidents in the console

The console showed the state but not its effect: "3 problems" above green cards, and no trace of an outage afterwards, because a
second without acks has no p99. The coordinator now samples the pairs that cannot trade once a second. An outage needs a pair in
two consecutive samples, since one sample can fall into a cutover. A halt is a problem but no outage, because an operator chose it.

Rows were sorted by rate, so Migrate often hit another pair. Freezing the rows under the pointer does not help on a touch screen,
and sorting by symbol would hide the busiest pairs. The page does the first, and also ranks by a rate that follows only a doubling or a halving.
