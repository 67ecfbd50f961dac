# Suspicions about resumes and subscribers that are no bugs

Each was settled by a model's reading of the code.

| Suspicion | Reason |
|---|---|
| `ReplaySince` with incomplete cursors repeats reports | A chain is read twice only in the search for an unresolved command. That needs a positive `previousGeneration`, and `LoginRequest.findError` permits `ReplaySince` only with 0. |
| A drop copy that never reads escapes its 30 s timeout | Scanning a block restarts the timeout, but the feed scans none while 256 KiB are unsent. Until then it cannot tell the client from one that reads, and its memory is bounded. |
| `subscribed` with `resumed` false at any time breaks programs for 0.2.0 | Rule 1 of that release's market-data.md already says to clear the book on this message, without limiting it to the first. The changelog has the upgrade step. |
