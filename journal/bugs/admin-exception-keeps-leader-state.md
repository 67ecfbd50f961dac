# An exception in an admin request left the leader's state as it was

- **Found by:** a model's reading of the code. No request that causes such an exception is known.
- **Symptom:** the request gets status 500, and the leader would continue with a change that is in its memory but not in its log.
- **Cause:** the request's future catches the exception, which anywhere else on that thread ends the process.
- **Fix:** a request other than `GET` that throws unexpectedly ends the term, and the next one replays the log.
- **Test:** `AdminServiceTest.shouldEndTheTermAfterAnUnexpectedExceptionButNotAfterARefusal`.
