# A gateway without the journal kept its FIX sessions

- **Found by:** independent model-run check, protocols1-3
- **Symptom:** A fully isolated gateway closed them after 11 s, and one that had lost only the journal not within 45 s.
- **Cause:** The close waited for the commit of a Logout, and nothing watched commits after the logon.
- **Fix:** Without a commit, a closing session ends after 1 s, and any other after `logon_timeout_millis`.
- **Test:** `LostLoginTest.shouldCloseASessionWhoseLogCannotCommit`
- **Cost and limits:** A gateway cannot tell its own cut from an outage of group 0, so an outage of 10 s also disconnects FIX
  sessions.
