# Settled suspicions: timestamps

**`LiveSource.onRelayBatch` orders entries by wall-clock time.** No bug, by reading. The comparison only decides when a feed closes its own
subscription in favor of a relay with the same history. Outcomes are ordered and deduplicated by their sequences, and a gap makes the feed
leave the relay. A clock step can advance or delay that switch, but changes no outcome.
