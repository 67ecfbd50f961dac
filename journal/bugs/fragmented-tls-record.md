# A fragmented TLS record exhausts direct memory

- **Found by:** independent model-run check, review-1.
- **Symptom:** About 50 KB, sent one byte per TCP segment and without a login, ended a gateway with `OutOfMemoryError`. Every TLS
  port had the defect.
- **Cause:** With BoringSSL, Netty's `SslHandler` keeps each read's buffer (32 or 256 KiB) in a composite until the record is
  complete. Only decrypted input was charged to the connection budget.
- **Fix:** `DirectTlsHandler` merges input into one buffer, and copies a short read out of its pooled buffer. The buffer's
  capacity is charged to the connection after every read, so the limit of 32 MiB per thread covers it.
- **Test:** `TlsInputTest.shouldNotRetainAReadBufferForEachFragmentOfARecord`.
- **Cost:** One copy of each read below 16 KiB that is not exactly one record.
