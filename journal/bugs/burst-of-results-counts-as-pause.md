# A gap between the results of a saturated owner counted as a pause

- **Found by:** `ResponseBoundTest`, after an unrelated message had changed its random schedule.
- **Symptom:** With 2 of 100 seeds, an order of a saturated pair got its result after 50 to 52 ms instead of a refusal.
- **Cause:** A shard with 12 credits gets its results in bursts, about 12 ms apart. Between them it assumed a pause of the owner,
  and let orders wait for the whole 50 ms, although the owner then needed another 12 ms.
- **Fix:** The permitted wait also omits the measured round trip then. That figure ignores a single pause, so a healthy owner's
  orders lose about 2 ms.
- **Test:** `ResponseBoundTest.shouldRespondWithinBound` with default standbys, unchanged. All 100 seeds of that case pass.
