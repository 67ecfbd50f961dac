# API requests queued during a feed outage

- **Found by:** independent model-run check, libraries 8.
- **Symptom:** At 90 requests per second, hundreds had no response within 20 s.
- **Cause:** Each request holds one of Jetty's 200 threads for 5 s, and the queue has no timeout.
- **Fix:** 150 requests run at a time. The others wait without a thread, and get 503 after 2 s.
- **Cost:** While 150 requests wait for a failed feed or database, one that needs neither can get 503 too.
- **Test:** `RequestLimiterTest`.
