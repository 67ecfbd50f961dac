# A replica that missed `member replace` kept the cluster from starting

**Found by:** independent model-run checks, journal-1 and restore-5.

**How it showed:** After a restart of all members, the three replicas of group 0 waited for each other, and no coordinator led.

**Cause:** Replicas recover only from peers with the same group members. Only a leader sent a newer catalog to a node that had a
committed one, and a leader needs those replicas.

**Fix:** A follower sends its committed catalog to every node that connects with an older one, or that stays behind for 500 ms.
That delay only saves duplicates of what the leader sends.

**Tests:** `MembershipTest.shouldElectALeaderAfterAReplicaHasMissedAReplacement`.
