# Commands fail for a host name with an underscore

- **Found by:** independent model-run check, review-8 and operator1-7.
- **Symptom:** With `host: node_1` the nodes started, and every command failed with "unsupported URI".
- **Cause:** `java.net.URI` has no host for such a name, so the JDK's HTTP client refuses it.
- **Fix:** `HttpUris` replaces such a name by its address. Refusing the name was rejected, because clusters whose other members
  have such names work, and would have had to change addresses.
- **Test:** `HostNameTest.shouldReachAHostWhoseNameHasAnUnderscore`.
