# A port in `X-Forwarded-For` defeated the rate limit

- **Found by:** independent model-run check, reports 5.
- **Symptom:** Behind a proxy that appends `ADDRESS:PORT`, a client with one connection for each request had no limit.
- **Cause:** The whole last element of the header was the key of the count.
- **Fix:** The key is the element's host.
- **Test:** `ForwardedAddressTest`.
