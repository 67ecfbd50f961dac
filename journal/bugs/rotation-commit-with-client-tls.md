# `secret commit` could not succeed with TLS on one machine

- **Found by:** independent model-run check, admin-6.
- **Symptom:** with `tls.enabled` and without `between_nodes`, the command claimed that the journal replicas and partitions lacked the staged secret.
- **Cause:** it probed every member's `/metrics` over HTTPS, and those roles served HTTP.
- **Fix:** the probe uses the scheme of the member's role (`ClusterTls.isUsedBy`), which also covers `tls.zookeeper: false`.
- **Test:** `SecretProbeTest`.
- **Cost:** on a port without TLS the read-only monitoring token is unencrypted, as it is in every scrape of that port. It reveals neither the secret nor the admin token.
