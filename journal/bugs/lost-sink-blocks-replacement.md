# A lost sink's row lock blocked every later sink

- **Found by:** independent model-run check of the clients and connectors, first check after 0.4.0.
- **Symptom:** After its machine was lost in the middle of a batch, the replacement stored nothing and logged nothing.
- **Cause:** PostgreSQL's idle timeout does not run in the middle of a statement, and the waiting sink had no lock timeout.
- **Fix:** A worker has a lock timeout of 5 s. After it, the worker ends the sinks' connections that have written to `beacon.pairs` and have waited for their client for 10 s.
- **Options:** TCP keepalives would not cover a paused sink or a proxy.
- **Cost:** A sink that needs over 10 s to send one statement can be disconnected while another waits for a lock. It then repeats its batch. Only a sink of the same database user can be replaced.
- **Test:** `ReaderFailuresIT.shouldReplaceASinkThatHoldsItsLocksWithoutATimeout`.
