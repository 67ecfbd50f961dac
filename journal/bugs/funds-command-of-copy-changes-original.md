# `funds grant` with a copy's cluster file granted funds in the original

- **Found by:** independent model-run check of the [fix for a copy's commands](command-of-copy-changes-original.md).
- **Symptom:** A copy had its own coordinators and replicas, but its file still listed the original's gateway. `funds show` and `funds grant` acted on the original.
- **Cause:** The commands log in with a key that derives from the secret alone, and the client protocol names no cluster.
- **Fix:** From feature level 3 on, the keys of `funds`, `replay`, `bench --attach`, the sink and the API derive from the cluster identifier too. At any level, `journal restore` refuses a copy with a gateway or feed of the original, unless it has `--as-copy`.
- **Test:** `CopiedClusterKeysTest.shouldAcceptTheKeyOfACommandOnlyInItsOwnCluster` and `RestoredIdentityTest.shouldRefuseAnImpliedCopyThatListsAGatewayOfTheOriginal`.
