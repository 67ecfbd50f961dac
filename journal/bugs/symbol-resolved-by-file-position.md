# `pair delist` delisted another pair while a restored cluster started

**Found by:** independent model-run check, admin-3.

**How it showed:** `pair delist ADA-USD` printed "BTC-USD is DELISTED".

**Cause:** The command resolved the symbol in any coordinator's status. One without a committed catalog listed the cluster file's
pairs, whose identifiers are positions. The request then waited for the leader, which has the stored identifiers.

**Fix:** Every `pair` command resolves the symbol in the leader's catalog. The status and the console's overview list no pair
until the catalog is committed, and `pair list` then exits as unavailable.

**Tests:** `CatalogRecoveryTest.shouldListNoPairOfTheClusterFileBeforeTheCatalogIsRead`.
