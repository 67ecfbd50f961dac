# `beacon api` started with the key of another certificate

- **Found by:** independent model-run check of the connectors.
- **Symptom:** It printed `Serving https://...`, and every handshake failed.
- **Cause:** Only the members verified their key, in the handshake that also checks their host name.
- **Fix:** `ServerTls.readFiles` runs a handshake in memory for every server.
- **Cost:** One more handshake at the start of a member with TLS.
- **Test:** `TlsCommandTest.shouldRefuseToServeTheApiWithTheKeyOfAnotherCertificate`.
