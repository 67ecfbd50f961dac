# A resume missed the reports of a pair for which it had no cursor

- **Found by:** independent model-run check, suspicions 4.
- **Symptom:** Another process used the key on a new pair, and the resume got neither that ack nor its fill. A client that omitted a cursor missed that pair's fills, also later ones.
- **Cause:** A resume from the preceding generation fenced only the pairs that it named. Any other resume replayed nothing for an unnamed pair.
- **Fix:** A resume fences every pair that the registry has recorded, and replays an unnamed chain from its start. If that chain starts with an ack that the client has already
  received, the login ends with `PROTOCOL_ERROR`. A FIX logon is unchanged, because the gateway keeps its cursors.
- **Rejected:** Replaying such a chain from 0, or from the last resolved ack, repeats fills that the client may have booked. Only the cursor tells which reports it has.
- **Test:** `ResumeCursorTest.shouldReplayAnotherLoginsAckOnANewPair`, `ResumeCursorTest.shouldRefuseAResumeThatOmitsTheCursorOfAReceivedAck`.
- **Cost:** A client that omits cursors which it has received is refused. A resume also waits for a recorded pair on which no command was ever sequenced. If the key's record is incomplete,
  its first resume fences every pair, and below feature level 2 each one does.
