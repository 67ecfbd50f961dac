# A silent name server left no leader for 10 to 20 s

- **Found by:** independent model-run check, handoff 4.
- **Symptom:** after an election in ZooKeeper no coordinator led for 10 or 20 s, although the cluster file had only IP addresses.
- **Cause:** before each connection, ZooKeeper's client derived the server's SASL principal from a reverse lookup, on its only I/O thread.
- **Fix:** the principal is a constant. DIGEST-MD5 does not use it. Three kills of ZooKeeper's leader then left no leader for at most 0.2 s.
- **Test:** `ZooKeeperCredentialsTest.shouldAuthenticateWithoutAReverseLookup`.
- **Cost:** none.
