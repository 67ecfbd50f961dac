# A start on a full disk deleted ZooKeeper's only snapshot

- **Found by:** independent model-run check, operator3-4.
- **Symptom:** No member started again after space was freed.
- **Cause:** Each start rewrote `snapshot.0`, and ZooKeeper's write deletes the previous file when it fails.
- **Fix:** The file is rewritten only if no snapshot is valid, through a temporary file and a rename.
- **Test:** `CoordinatorServerTest.shouldNotReplaceAnIntactInitialSnapshot`.
