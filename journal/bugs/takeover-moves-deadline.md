# A takeover by another clock moved deadlines

- **Found by:** a simulated test of the fix for migrations.
- **Symptom:** An owner failed, and a successor whose clock was 60 s ahead ended a timeout of 30 s at once. A slower successor that had to load the pair did not count the time before the load.
- **Cause:** Only the wall clock told the successor how much time had passed since the last entry.
- **Fix:** The journal replicas keep the owner's clock relative to their monotonic clocks, and return it with the grant; see [deadlines as part of the log](../deadlines.md#the-time-between-two-owners). It needs matching rules 5.
- **Cost:** 16 bytes in each append and in each log's memory, and an empty append to each replica after an epoch's start or a reconnect. After a restart of the replicas and the owner, the wall clock still decides.
- **Test:** `DeadlineAccuracyTest.shouldNotExpireEarlyAfterATakeoverByAFasterClock` and `shouldExpireAfterTheElapsedTime`, and `ReplicaClockTest`.
