# Drop copies of 400 pairs were incomplete through a proxy

- **Found by:** independent model-run check, as an unconfirmed lead; reproduced on real processes.
- **Symptom:** The Java client subscribed to 400 pairs from 0, and then placed one order per pair. Through a proxy that split the bytes, delayed them and closed
  some connections, three runs missed 28, 0 and 2 acks, without an error. A direct connection missed none.
- **Cause:** That of protocols5-4. The client sent a second heartbeat before the first one's answer, and the feed counts `ageMillis` from its last one.
- **Fix and test:** Those of protocols5-4: the client sends no second heartbeat before it has subscribed. With only that change, eight runs missed no ack.
