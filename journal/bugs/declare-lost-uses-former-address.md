# `declare-lost` connected to a replica's former address

**Found by:** independent model-run check, relay-3.

**How it showed:** On a machine without a stored catalog, the command failed after `member replace`, so the group stayed without a quorum.

**Cause:** It passed no member names to `MemberLookup.resolveMembers`, which then asked no coordinator.

**Fix:** It calls `MemberLookup.resolveAllMembers`, which takes the newest catalog of this machine and the coordinators. The other
callers without names (`journal check`, `restore`, `offload`, `cluster start`, `stop` and `status`) act only on this machine.

**Tests:** `MemberLookupTest.shouldLearnTheMembersFromAFollower`.
