# A failed close was retried forever, and a blocked start allocated its entries repeatedly

- **Found by:** a model's reading of the code.
- **Symptom:** After a failed close of a segment, the replica acknowledged nothing. A start that could not write the archive replayed all
  segments into new direct memory every 100 ms.
- **Cause:** The batch was retried on the closed file, and each attempt to start had a new `StorageLoader`.
- **Fix:** A close error after the sync is only logged. A loader that has replayed its segments repeats only the archive writes.
- **Test:** `StorageRetryTest`.
