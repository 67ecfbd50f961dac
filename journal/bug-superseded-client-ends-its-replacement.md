# A superseded Java client ended its replacement

- **Found by:** independent model-run check, clients-4.
- **Symptom:** After any earlier gateway hang, a client that another process superseded logged in again, and the new process
  ended.
- **Cause:** The client could not tell its own abandoned login from another process's, so it ignored one `SUPERSEDED` per
  unanswered login, without an expiry.
- **Fix:** Each login has the client's `instanceId`, which is the upper half of the registry's nonce. The login after `SUPERSEDED`
  is conditional: the registry refuses it without any effect unless the latest login has that identifier. Expiring the count would
  only shorten the window, and a check during the replay comes after the other process has ended. Ordinary resumes are
  unconditional, so a restore or an upgrade locks no key out.
- **Test:** `SupersededClientTest`.
- **Cost:** Two optional fields in `Login`, and one rule for `SESSION_LOGIN`, whose `relatedId` is 0 in all older journals.
  WebSocket has no such fields.
