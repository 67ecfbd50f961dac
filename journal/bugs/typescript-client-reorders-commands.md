# The TypeScript client reordered commands on an added pair

- **Found by:** independent model-run check, sessions 4.
- **Symptom:** A cancel overtook its order and was rejected, and the order rested.
- **Cause:** Each command for an unlisted symbol waited for a pair list that was requested after it. An earlier list already let later calls pass.
- **Fix:** Any list that has the symbol queues all of its waiting commands, in call order. Only a refusal still needs a newer list. A waiting order now expires after 1 s too.
  The Java client names only listed pairs, and `KnownPairs` orders its calls on every pair.
- **Test:** `timeouts.test.js`: "keeps the order of commands on a pair that was added after connect".
