# The Java examples could not connect to a cluster with its own CA

- **Found by:** independent model-run check, user 7.
- **Symptom:** After the documented TLS set-up, `TradingExample` and `FundsRelay` exited with `the server requires TLS`. In an installed release,
  the documented class path did not exist either.
- **Cause:** Both used the default `ClientOptions`, and had no input for a CA.
- **Fix:** They trust the file that `BEACON_CA_FILE` names. The documents give that variable, the one for Node.js, and the release's class path.
- **Test:** `ExampleTlsIT`. Both of its cases failed with the message above before the fix.
