# Suspicions about the catalog that are not bugs

**A gateway or feed that restarts during a rotation waits until its machine has the staged secret** (`CatalogDownload.isUsable`;
from reading the code). The wait is needed: the leader signs new keys with the staged secret, so the node would reject a valid
key with a final error. It ends without another restart once the `.next` file is copied, which is the rotation's next step. The
node's not-ready reason now names that cause.

**A restored copy whose file lists only the original's replica addresses** (from reading the code). Its replicas cannot bind those addresses
while the original runs, and on other machines `journal restore` finds no local replica, so the restored data is never used. Its other members have
the original's secret and journal addresses, which is how any member of the original is configured. The runbook says so.

**A moved, empty replica that starts before any coordinator** (from reading the code). It knows only its former address. On another machine it
exits, as the runbook says. On the same machine it listens there, but stays a learner, because its peers refuse a recovery with another
`configurationId`. Coordinators start without it, and a follower's copy gives it the new address.
