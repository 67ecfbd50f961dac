# A certificate that links cannot use passes the start-up check

- **Found by:** independent model-run check, review-6.
- **Symptom:** With a P-521 certificate and `tls.between_nodes`, the nodes started and no link connected.
- **Cause:** The check used the JDK's engine. Links use BoringSSL, whose client offers no signature algorithm for P-521.
- **Fix:** A node that encrypts links repeats the check with their implementation, and names the supported key types.
- **Test:** `ClusterTlsTest.shouldRefuseKeyTypeThatLinksBetweenNodesCannotUse`.
