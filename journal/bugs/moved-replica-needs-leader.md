# A moved replica with an empty disk could not start without a leader

**Found by:** independent model-run check, relay-4.

**How it showed:** The replica tried to listen on its former address and exited, and no coordinator could lead without it.

**Cause:** `MemberLookup` asked only a leader for the catalog, and otherwise used the cluster file.

**Fix:** Every coordinator with a committed catalog serves `/v1/catalog/copy`, which `MemberLookup` reads.

**Tests:** `MemberLookupTest.shouldLearnTheMembersFromAFollower`.

**Cost and limits:** A start before any coordinator runs still fails, and relies on the service manager's restart.
