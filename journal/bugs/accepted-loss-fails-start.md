# `cluster start` asked for the acceptance of an accepted loss

- **Found by:** independent model-run check, restore2-2.
- **Symptom:** A feed had missed `accept-loss`. The next `cluster start` exited with 1 and reported lost entries, and seconds later the cluster was ready.
- **Cause:** Coordinators report all evidence until a leader has read the acceptances from the catalog's log. The command took any coordinator's report as final.
- **Fix:** Only the leader's report ends the command.
- **Test:** `ClusterCommandTest`.
- **Limit:** `status` still shows the evidence until there is a leader.
