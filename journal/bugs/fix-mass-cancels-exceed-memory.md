# Concurrent mass cancels for all pairs logged sessions out

- **Found by:** independent model-run check, protocols1-1
- **Symptom:** With 400 pairs, 711 of 1,500 sessions got `SESSION_MEMORY_LIMIT`, and their orders stayed.
- **Cause:** One message becomes a request per pair, and a full thread still admitted one message of each session.
- **Fix:** A nearly full thread has one such message unanswered at a time; the others are held.
- **Test:** `SessionMemoryTest.shouldDelayMassCancelsOfAllPairsThatTogetherExceedTheBudget`
