# A revoked key received outcomes after `key revoke` had succeeded

- **Found by:** independent model-run reading of the documents' caveats, J11.
- **Symptom:** A feed that reached only the journal kept a revoked key's subscription for up to 2.5 s after the command's success.
- **Cause:** The command waited for the pairs and the running gateways. A [cut-off feed](cut-off-feed-serves-revoked-key.md) serves until its last confirmation expires.
- **Fix:** The leader also waits until every feed has reported the revocation, or until 2.75 s after the pairs have applied it.
- **A fault of the first fix:** The wait started without the session registry's owner, which confirms the lists too. An independent model-run check cut that owner off together with the feed, and received outcomes for 0.85 s. The wait now starts once that owner has the revocation.
- **Cost:** While a feed is down, each revocation responds that much later. Its orders are cancelled as early as before.
- **Test:** `RevokedSubscriberTest`.
