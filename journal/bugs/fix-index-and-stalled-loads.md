# The message index exceeded its documented size, and a stalled load never ended

- **Found by:** a model-run reading of `LogMessageStore.index` and `SessionCache.runningLoads`
- **Symptom:** The index of a long log took 458 KB. A load without a connection and without progress kept one of the thread's
  eight slots for ever.
- **Cause:** The index was a `TreeMap`. The idle time did not advance during a load.
- **Fix:** `MessageIndex` uses 12 bytes per element. Only progress resets the idle time, so such a load is discarded after 60 s.
- **Test:** `StoredSessionTest`
