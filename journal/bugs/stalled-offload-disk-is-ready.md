# A stalled offload file system was not reported, and blocked backups

- **Found by:** independent model-run check, operator1-4.
- **Symptom:** `status` was ready, and a backup to a new directory timed out although two replicas were intact.
- **Cause:** Nothing watched the worker that offloads and repairs files. The command tried another replica only before its first file.
- **Fix:** The replica reports reduced redundancy after 10 s without a response from that worker. A first backup continues with the next
  replica after any failure of its source.
- **Test:** `IoErrorTest.shouldReportOffloadDirectoryThatDoesNotRespond`.
