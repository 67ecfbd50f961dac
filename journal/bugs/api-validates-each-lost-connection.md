# The REST API failed for 55 s after the loss of the database's machine

- **Found by:** independent model-run check of the connectors.
- **Symptom:** The standby was promoted at once, but one client's next ten requests each got 503 after 5 s.
- **Cause:** The pool validated one dead connection for each request, with a timeout above that of the request's wait.
- **Fix:** A validation takes at most 250 ms, so one request discards eight connections. A connection attempt leaves a silent host after 1 s, and a query a silent server after 6 s.
- **Not changed:** The sink leaves a silent database after 120 s. A shorter timeout would make it repeat a large batch forever on a slow database, and no bound is promised. The URL can set it.
- **Test:** `ReaderFailuresIT.shouldNotFailOneRequestForEachConnectionToALostDatabase`.
