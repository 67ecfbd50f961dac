# A deposed leader's orders took healthy pairs over when a split ended

- **Found by:** independent model-run check, K29.
- **Symptom:** at the end of a split, pairs with a working owner were taken over once.
- **Cause:** a takeover order was valid forever. It waited in the connection to its partition, or a partition of the minority had received
  it and waited for a journal quorum.
- **Fix:** an order expires on the partition's own clock, two heartbeat timeouts and two round trips after the last report that the leader had.
  A partition ignores an expired order, and abandons its takeover once it has also been without a quorum for 1 s. A leader renews its
  order while the successor reports no quorum. Safety does not depend on the expiry.
- **Tests:** both of `DeposedLeaderTest`.
- **Cost:** a takeover that waits through an outage of the journal and of all coordinators needs a new order afterwards.
