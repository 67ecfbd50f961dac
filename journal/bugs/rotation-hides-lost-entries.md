# A secret rotation turned the detection of lost entries off

- **Found by:** independent model-run check, admin-13.
- **Symptom:** after a rotation and a later restore, the feeds discarded their outcomes, and the pair reused published sequences.
- **Cause:** a feed took the secret's fingerprint for the cluster's identity, so at its next start all its blocks were another cluster's.
- **Fix:** `StoreMarkers` uses the catalog's `clusterId`. It ignores the fingerprint markers of earlier releases, and adopts their blocks.
- **Test:** `LostEntriesTest.shouldReportLossAfterSecretRotation`.
- **Changed test:** `LostEntriesTest.shouldDiscardForeignFeedDiskWithoutStoppingPair` renamed the fingerprint marker. It now creates a marker with
  another `clusterId`; its assertions are unchanged.
