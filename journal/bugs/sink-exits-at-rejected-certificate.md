# A running sink exited at one rejected feed certificate

- **Found by:** independent model-run check, connectors 4 on the fixes for 0.5.0.
- **Symptom:** The feed restarted with a certificate for another host name, and the sink exited with 1.
- **Cause:** Only a client that has never been connected should fail there. Each `FailoverLink` remembered that for itself, and every request for the pairs opens a new one.
- **Fix:** `ClientContext` remembers which servers have answered.
- **Test:** `RejectedCertificateTest.shouldKeepTryingOnANewLinkOfAClientThatHasBeenConnected`.
