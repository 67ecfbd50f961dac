# A resume accepted the cursor of a lost outcome

- **Status:** Fixed. A cursor's [timestamp](../cursor-history.md) has since covered a new outcome with the same sequence.
- **Found by:** a model's review of the code, reproduced on the scripted cluster.
- **Symptom:** After a restore, a binary or WebSocket resume succeeded if the session had a newer outcome beyond its lost cursor. A client that does
  not check the chain kept lost fills, and missed the reports before the cursor.
- **Cause:** The gateway compared the cursor only with the chain's end.
- **Fix:** The first missed outcome must link to the cursor. Otherwise the login ends with `PROTOCOL_ERROR`, before any `NOT_SEQUENCED`.
  A login without state may still name any sequence, and FIX has its own check.
- **Test:** `ResumeTest.shouldRejectACursorThatIsNotInTheChainBeforeAnyRefusal`.
