# The API confirmed a busy pair's positions one at a time

- **Found by:** independent model-run check of the fix for [a replaced database](api-serves-replaced-database.md), which had caused it.
- **Symptom:** With a round trip of 80 ms to the feed, half of 40 requests a second got 503 after 5 s.
- **Cause:** A watch has one request outstanding, and the sink stores 20 positions a second, so the queue grew.
- **Fix:** A new position takes an idle watch of the pair, or opens another one, up to 32.
- **Options:** A feed keeps one position of a pair for each connection, so pipelining would need a new message.
- **Cost:** One feed connection for each position under way. Surplus ones close after a minute.
- **Test:** `HistoryVerifierTest`.
