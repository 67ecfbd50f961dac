# Recorded limits of access control, examined again

An independent reading listed these caveats as security bugs. Each was examined by reading the code. Two were fixed: [a cut-off feed](bugs/revoked-key-reads-from-cut-off-feed.md), and [links of the old secret](bugs/links-survive-rotation.md).

## No node has the evidence

| Case | Two executions that no node can tell apart |
|---|---|
| A revocation follows the backup, and no copy of the catalog survives | The restored bytes are the same whether or not the operator revoked a key afterwards. Logins therefore wait for `access confirm`. Release 0.3.0 does not know that suspension, and cannot be changed. |
| A backup is restored at the original's addresses without `--as-copy`, while the original runs elsewhere | The same files, addresses and command are the documented recovery of the original. |
| A key was created with a leaked admin token | The request equals the operator's. `key revoke-after` lets the operator name the last trusted key. |
| Without TLS, a local user on a stopped node's port receives a browser's or a FIX engine's credentials | [No node takes part.](bugs/stopped-port-receives-credentials.md) |
| Two accounts trade with each other to move a quiet pair's price band | Their orders equal those of two independent traders. The band moves by at most its width in 10 s. |

## A fix is possible, and has not been built

| Case | Options |
|---|---|
| Without TLS, a node stops between an admin command's check of the port's owner and its request | The JDK's HTTP client does not expose its socket, so the owner of the established connection cannot be checked. The fix is another client, or a signature of each request instead of a bearer token. |
| A fee rounds down for each fill, so small fills pay none | Carrying each order's remainder changes the matching rules and the order record. `min_notional_units` limits the size of orders, but not of fills. |
