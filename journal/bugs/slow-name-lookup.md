# One slow name lookup delays every connection

- **Found by:** independent model-run check, review-5.
- **Symptom:** While the name of one stopped replica took 10 s to fail, half of the migrations between healthy partitions failed.
- **Cause:** All lookups of an event loop ran on one worker.
- **Fix:** `HostResolver` runs each lookup on its own thread, and shares a running lookup of the same address, which bounds the
  threads by the addresses in the catalog.
- **Test:** `HostResolverTest`. The earlier code had no replaceable lookup, so only the report's script shows the failure on it.
