# The console advised to start running replicas

- **Found by:** independent model-run check of the console, fault 5.
- **Symptom:** With one replica stopped and two waiting for it, the page said to start all three.
- **Cause:** The advice named every replica that was not ready.
- **Fix:** It names those that are not connected.
- **Test:** `ConsoleAccuracyIT.shouldAdviseToStartOnlyTheStoppedReplica`.
