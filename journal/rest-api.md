# The REST API and the account stream

| Question | Choice | Alternative |
|---|---|---|
| Where it runs | Its own process, a client of the feeds and the database, on Jetty | The JDK's server, which the nodes use, blocks a thread for each incomplete request and has no WebSocket. |
| Checking a key | `CheckKey` to a feed for every request. The feed responds after a confirmation from the registry's owner, which concurrent requests share. | The cluster's secret in an Internet-facing process would give away the cluster. A cache would let a revoked key read until it expires. A login would end the key's trading session. |
| Tickers and books | A feed subscription from the first request until a minute after the last | Summing the open orders in SQL reads 2M rows for the hot pair. |
| Candles | The sink keeps minutes and hours, in the trades' transaction | A day of the hot pair has too many trades to aggregate for each request. |
| Allowances | The sink keeps totals, and a query sums the open orders | A `QUERY_FUNDS` command would put reads on the order path. |
| An order that ended without a fill | The first 10 of an account on a pair keep their rows, again after each pause of a minute | Keeping the last 10 writes and deletes a row for nearly every requote. Keeping none would lose a retail trader's cancelled order. |
| The stream's pairs | One drop copy for each pair that the database lists for the account | A drop copy of all 4,000 pairs needs as many connections. Reading every outcome in the API process does not scale to the venue's rate. |

A drop copy uses the client's own key, so the feeds' existing checks of revocations and discarded histories apply to the stream unchanged. The cost is a dependency on the
sink: the first report on a new pair waits for it, and a stream ends with `unavailable` while the database is down.

At first the sink marked a discarded history in the database. The independent check stopped the sink with the cluster, restored a backup, and got a discarded fill from the API. Now the API
has a feed confirm each pair's stored position, and keeps that connection for as long as it relies on the result. A confirmation for each request would cost a maker 500 of them.

In one run of `tools/measure_queries.py` on an overloaded machine, an account's last 50 fills among 10M took 4.1 ms, with a p99 of 11.2. The sink copied the history of `taker-surge` at
85,000 outcomes/s and 8,300 trades/s, below both floors.
