# A rehearsal that shared ZooKeeper stopped the original

- **Found by:** independent model-run check, recovery 2.
- **Symptom:** A restored copy kept the original's external ensemble and root path. Its coordinator won the original's election. Afterwards the original took the copy's
  `newest-entries` for its own, and stopped every pair with a report of lost entries.
- **Cause:** The election and the records named no cluster, and the credentials derive from the secret, which a copy shares.
- **Fix:** `ROOT/cluster-id` names the cluster. A coordinator creates or compares it before it joins the election, and stops on a difference (`RootOwnership`). Release 0.4.0 ignores the node.
  A root with the records of 0.3.0 or 0.4.0 is marked only by a coordinator with a committed catalog, which a copy lacks until it has had a leader. A rehearsal of the upgrade
  therefore cannot claim the root of an original that still runs 0.4.0.
- **Options:** A subtree for each cluster needs no refusal, but the coordinators of 0.4.0 would hold a second election during a rolling upgrade.
- **Cost:** A cluster that is created again, with a new identifier, needs another root path on an external ensemble. So does a cluster of 0.4.0 whose first start with 0.5.0 follows a restore.
- **Test:** `RootOwnershipTest`.
