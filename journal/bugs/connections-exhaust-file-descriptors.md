# Connections could take every file descriptor under a low limit

- **Found by:** a model's reading of the code.
- **Symptom:** A replica stops if it cannot open a directory to sync it.
- **Cause:** The 256 pending connections exceeded the reserved tenth of a limit below 2,560.
- **Fix:** The reserve is at least 512 descriptors, or half of a limit below 1,024.
- **Test:** `DescriptorReserveTest`.
- **Cost and limits:** Fewer connections under a limit below 5,120. A replica still stops after any failed directory sync, which is safe.
