# The FIX restatement omitted an order whose pair returned after the reset

- **Found by:** an independent model-run check of restores, find 4.
- **How it showed:** A pair was added to group 1 after the backup, and a session placed a bid there. Group 0 was restored, the session reset, and then group 1 started.
  The session never learned of the bid or its fill, and its next order there got `DUPLICATE_CLIENT_ORDER_ID`.
- **Cause:** The restatement replayed only the pairs that the catalog had at that logon, and was never due again.
- **Fix:** The session's log [stores how many old pairs](../fix-histories.md) the restatement covered. When the catalog has more, `ImportedPairs` makes it due again.
  A connected session accepts no further request, waits for its outstanding answers, and repeats its login on the same connection. No reset is needed.
- **Test:** `ImportedPairTest`.
- **Cost:** The end of a login triggers cancel-on-disconnect, so such a session gets a retryable `Logout`. The count uses 14 spare bits of each transaction's flags.
- **Limits:** Until the pair returns, the first list still ends with "no other order of this session is open", because a gateway does not know which groups have not reported.
  If a gateway of 0.4.0 wrote the log last, the count is unknown, and the next logon assumes that the catalog's pairs were covered.
