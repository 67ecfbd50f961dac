# Eight incomplete requests block a monitoring port

- **Found by:** independent model-run check, review-9.
- **Symptom:** `/health` was reset while eight connections had sent part of a request, although the port holds 64 connections.
- **Cause:** The JDK's server blocks one thread per incomplete request, and had eight.
- **Fix:** The thread limit is the connection limit.
- **Test:** `MonitoringServerTest.shouldAnswerWhileOtherRequestsAreIncomplete`.
