# A superseded Java client ended its replacement

- **Found by:** independent model-run check, clients-4.
- **Symptom:** After any earlier gateway hang, a client that another process superseded logged in again, and the new process
  ended.
- **Cause:** The client could not tell its own abandoned login from another process's, so it ignored one `SUPERSEDED` per
  unanswered login, without an expiry.
- **Fix:** The registry [refuses a client's own late login](websocket-ended-login-supersedes-next.md), so `SUPERSEDED` always ends the
  client. Expiring the count would only shorten the window, and a check during the replay comes after the other process has ended.
- **Test:** `SupersededClientTest`.
