# One request with a copy's key stopped the REST API for every key

- **Found by:** independent model-run check of the [fix for a copy's keys](key-of-copy-trades-in-original.md), which had caused it. No release has it.
- **Symptom:** A request with a key of a restored copy got 503, and so did every concurrent request with a valid key.
- **Cause:** The feed closed the connection for a key of an unknown restore. All checks of an API share that connection, and it repeats the unanswered ones first.
- **Fix:** The feed answers that the key is invalid, unless the confirmed access lists show that its own catalog is outdated.
- **Test:** `KeyCheckTest`.
