# A feed closed subscribers that read steadily

- **Found by:** independent model-run check, control6-4.
- **Symptom:** A feed with 1 GiB closed 108 of 200 clients that replayed outcomes at 160 kB/s.
- **Cause:** It queued 256 KiB for each subscriber, whatever remained of its [output budget](unsent-output-exceeds-memory.md).
- **Fix:** Connections with unsent output share the free budget (`Connection.getSendLimitBytes`). Outcome streams and drop copies send
  parts of blocks within that limit, and market data adds no message above it. Output behind a full socket starts in the smallest buffer.
  A send that closes its own connection above the budget now logs that, like the check after a round.
- **Test:** `UnsentOutputTest` covers the limit. Its use by the feed was checked on real processes.
- **Cost and limits:** Many slow subscribers make the frames of a fast one smaller. A market data message is not split.
