# One refused order blocked a FIX session after its next logon

- **Found by:** an independent model-run check, record 6.
- **How it showed:** A session's first order on an unavailable pair was refused. After the next logon, no request was answered until that pair's outage ended.
- **Cause:** Each command left the cursor 0 for its pair, and a resume waits for the fence of every pair that it names.
- **Fix:** A resume names a pair with the cursor 0 only while a command on it is unresolved.
- **Test:** `PairOutageTest`.
