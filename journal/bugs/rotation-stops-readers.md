# A secret rotation stopped the sink and the API

- **Found by:** the project's own documents, as a caveat.
- **Symptom:** At `secret commit`, the sink exited with 1, and the API answered 503 until its restart.
- **Cause:** Both derived their key from the secret once.
- **Fix:** The monitor of [the feeds](readers-miss-added-feeds.md) derives the key again. The sink asks it at once after a failure.
- **Cost:** The API answers 503 for up to 11 s.
- **Test:** `ReaderFailuresIT.shouldContinueAfterARotationOfTheSecret`.
