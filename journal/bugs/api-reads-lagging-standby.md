# The API stayed on a lagging standby

- **Found by:** independent model-run check of the connectors.
- **Symptom:** After a restart of the primary, a REST response was older than the start of the account stream, so a client had 3 of its 11 open orders.
- **Cause:** With several hosts in the URL, the pool took the first that answered, and kept those connections for 30 minutes.
- **Fix:** With several hosts, every connection requires the primary. A URL with one host can still name a replica.
- **Limit:** A failover that loses commits also makes a response older, until the sink has copied them again. The response's `sequences` shows that, and the manual says how to compare it.
- **Cost:** While no primary runs, the API answers 503 instead of reading a standby.
- **Test:** `DatabaseTest.shouldReadOnlyThePrimaryAmongSeveralHosts`.
