# A cluster without a gateway was ready

**Found by:** independent model-run check, admin-14.

**How it showed:** After `member remove gateway-0` and `gateways: 1`, `cluster start` printed "Ready" and no gateway.

**Cause:** The file then listed only the removed gateway, and the leader dropped the stopped one. `status` checked only members that
exist, and `cluster start MEMBER` took a member without an entry as ready.

**Fix:** A file that leaves a role without members keeps the stored ones. `status` reports a catalog that is already without
gateways or feeds, and a named member must be in the catalog.

**Tests:** `MemberMergeTest.shouldKeepTheLastGatewayIfTheFileListsOnlyARemovedOne`.
