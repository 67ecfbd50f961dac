# An account stream beyond a feed's limit was accepted, but incomplete

- **Found by:** a model-run review with 24 streams of an account that used 200 pairs.
- **Symptom:** The last four streams got `login_accepted`, 9 s of heartbeats and some of their results, and then `no feed serves`.
- **Cause:** The login was accepted before its drop copies were opened. A feed's refusal only made that pair's subscriber retry.
- **Fix:** The stream holds its messages until a feed has answered a heartbeat on each drop copy. Once every feed has refused a new one, the stream ends with that feed's text, and frees its other connections.
- **Options:** One connection for all pairs of a stream would raise the limit. But a feed closes a whole connection for one pair that it cannot serve, and the API does not know which feed stores a pair.
- **Cost:** A resume is refused while one of its pairs has no feed. Before, it was accepted and ended 10 s later.
- **Test:** `ReaderOperationIT.shouldRefuseTheLoginOfAStreamThatAFeedHasNoConnectionsFor`.
