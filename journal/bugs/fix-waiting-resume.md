# A waiting resume was logged out after 10 s

- **Found by:** independent model-run check, fix-10 B
- **Symptom:** With a feed paused for 15 s, the session got `LOGIN_TIMEOUT`.
- **Cause:** Only a feed could serve a resume, and the session core's login timeout applied to that wait.
- **Fix:** The [owner serves it](resume-waits-for-feeds.md) while no feed does, and the timeout applies to a FIX session only until its
  fences are committed.
- **A first attempt** kept a timeout of 60 s, because a gateway that reached no feed could never have finished.
- **Test:** `FailoverTest.shouldWaitForTheFeedOrTheOwnerWithoutATimeout`, which replaces the test of those 60 s. It and
  `shouldNotTakeHeldInputForTheClientsSilence` now also pause the owner, so that the resume still waits.
- **Limit:** If the gateway reaches no feed, and a copy of the book does not fit on the owner, the session waits with heartbeats until
  either changes or the client connects elsewhere.
