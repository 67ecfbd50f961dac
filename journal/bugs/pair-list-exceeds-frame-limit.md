# No Java client could connect with over about 2,760 pairs

- **Found by:** independent model-run check, clients-10.
- **Symptom:** `connect` timed out.
- **Cause:** The client applied the servers' limit for untrusted input, 256 KiB, to `PairList`, which has up to 950,016 bytes.
- **Fix:** The client's end of a connection (`ConnectionKind.SERVER`) accepts 1 MiB. Fragments were rejected: an existing client
  would take the first one for the whole list, and a cancel on all pairs would omit the rest.
- **Test:** `BeaconClientTest.shouldReadTheLongestPairList`.
- **Cost:** Released Java clients still cannot connect to such a cluster.
