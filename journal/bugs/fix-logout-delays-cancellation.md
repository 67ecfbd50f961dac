# An outage of journal group 0 delayed cancel-on-disconnect

- **Found by:** a model-run reading of `FixSession.closeAfterOutput`
- **Symptom:** After a Logout, the orders could trade for 10 s more.
- **Cause:** The login ended with the connection, which waited for the commit of the last message.
- **Fix:** The login ends at most two ticks after the session starts to close.
- **Test:** `LostLoginTest.shouldEndTheLoginWhileItsLogoutWaitsForTheJournal`
