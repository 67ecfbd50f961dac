# Suspicions about the catalog that are not bugs

**A gateway or feed that restarts during a rotation waits until its machine has the staged secret** (`CatalogDownload.isUsable`;
from reading the code). The wait is needed: the leader signs new keys with the staged secret, so the node would reject a valid
key with a final error. It ends without another restart once the `.next` file is copied, which is the rotation's next step. The
node's not-ready reason now names that cause.
