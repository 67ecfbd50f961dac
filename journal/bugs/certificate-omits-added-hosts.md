# A renewed certificate omitted the hosts of added members

- **Found by:** a lead of an independent model-run check.
- **Symptom:** `tls create --replace` left out a host of `member add` or `member replace`, so that member's certificate check failed.
- **Cause:** The command read only the cluster file.
- **Fix:** It also uses the catalog of this machine and of the coordinators.
- **Test:** `TlsCommandTest`.
