# FIX requests wait for the replay of long session logs after a failover

- **Status:** Open; no fix was attempted.
- **Found by:** independent model-run check, protocols1-6.
- **Symptom:** A gateway fails with hundreds of FIX sessions that have each sent over 10,000 requests. On the next gateway, their first
  requests wait up to 10 s, and longer with more sessions.
- **Cause:** All input waits for `StoredSession.finishLoad`. A log may grow to nine times its checkpoint, and a thread runs 8 loads at
  a time.
- **Test:** `SlowLogonTest.shouldAnswerTheFirstRequestWithoutReplayingALongLog`, expected to fail. One session loads 6.4 MB before its
  first ack. The test counts bytes, because a replay takes no simulated CPU time.
