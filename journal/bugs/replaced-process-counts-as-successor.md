# A replaced replica kept running, and was taken for its replacement

- **Found by:** independent model-run check, journal-6, and a suspicion from reading `NodeConnections.Handler.updateMember`.
- **Symptom:** with a full disk, the old process survived `member replace`, and `status` showed its state for the replacement. A process that
  reconnected was mistaken at once. Only its own report of reduced redundancy then prevented a second `member replace` (K13).
- **Cause:** the membership check ran only after a successful write of `.catalog`, which was never retried. The coordinator told the two
  processes apart by a timeout.
- **Fix:** `LiveCatalog` also checks the membership when a catalog is still not stored after 1 to 2 s, and retries a failed write. A heartbeat has
  the sender's address, and counts only if that is the address which the command gave the member.
- **Tests:** `LiveCatalogTest` (full and stalled disk), `ReplacedProcessTest`.
