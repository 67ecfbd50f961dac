# Resumes that waited for one journal group delayed every login

- **Found by:** independent model-run check, core1-2.
- **Symptom:** With group 1 down and 750 waiting resumes on a shard, first logins and resumes on group 0 took 8 s.
- **Cause:** One queue and one count of pending fences served all pairs, and a fence on an unavailable pair counted until its
  login timed out.
- **Fix:** Beyond `max_pending_fence_count`, a login still proceeds if each of its pairs is below an equal share of that count.
  Others pass the blocked logins.
- **Test:** `LoginTest.shouldNotDelayOtherLoginsWhileResumesWaitForAnUnavailablePair`.
- **Cost:** Up to twice as many fences can be pending.
