# The caveats and contradictions of release 0.4.0

An independent model-run reading of the manual of 0.4.0 listed 43 caveats and 34 contradictions. A second one compared each with the code and the manual of 0.5.0.
C and X number those of the core, and CC and CX those of the clients. "Invariant" refers to the design's rules for the code, which are not part of the manual.

- **Fixed:** the behavior has changed.
- **Text:** the pages now agree, or the behavior was never wrong.
- **Inherent:** the row says why the stronger promise cannot hold, or is not made.
- **Open:** at least a part is in the [known issues](../docs/known-issues.md), as a bug with a test or as a precaution.

| Item | Subject | Verdict | Reason |
|---|---|---|---|
| C1, X12 | Cases beyond the 50 ms bound | Open | The promise is unchanged, and each miss is a known issue. |
| C2 | A rollback of every record | Open | [No node can tell](bugs/complete-rollback.md) it from a restart. |
| C3 | `declare-lost` after a machine's rollback | Open | It now [needs a proof](bugs/declare-lost-without-proof.md), and the runbook warns. A memory image still passes. |
| C4 | A resumed memory image | Open | It [equals a pause](bugs/damaged-or-resumed-memory.md). |
| C5 | Two running replicas that commit nothing | Open | They [have no proof](restart-mark.md#cases-without-a-proof) that a vote is safe. |
| C6 | Commands to repeat after a restore | Inherent | A backup cannot hold later commands. Surviving catalogs bring back the restrictions, and logins wait for a review. |
| C7 | A backup's directory after a replacement; an interrupted restore | Text | A backup succeeds only if it reaches every log's end, and a partly restored replica does not start. |
| C8 | Old replicas, and a copy at the original's addresses | Open | Such a copy equals the original's recovery, so it is a precaution. |
| C9 | Cursors, exchanged disks and a backup from before funds | Open | Three precautions; each has the input of a correct case. |
| C10 | A gateway with `no route` after `accept-loss` | Open | [Fixed](bugs/gateway-keeps-route-of-lost-epoch.md), except for a [former owner that runs 0.4.0](bugs/lost-epoch-replaces-route.md). |
| C11 | Archive files of 0.3.0; machines without `cluster_id` | Open | A foreign file is [served until its comparison](bugs/foreign-archive-before-finalization.md). Separate clusters refuse each other. |
| C12, CC20 | Fixes and features that wait for the finalization | Inherent | The previous release could not read their data. Those with wrong results are known issues. |
| C13 | A copied link to offloaded files; deleted files | Fixed | A replica [refuses another disk's files](bugs/offload-volume-of-another-history.md), and notices a [missing segment](bugs/missing-last-segment.md). |
| C14 | The acting leader's limits | Fixed | It [replaces an unknown owner](bugs/acting-leader-skips-unknown-owner.md). The records of single drains need a leader. |
| C15, CC5 | Group 0, and waits for other pairs | Open | A first cancel is now refused after 3 s. A login and later results still wait for one pair. |
| C16 | A command that takes effect after its timeout | Inherent | An appended entry cannot be withdrawn. Exit code 5 says so. |
| C17 | Hung disks of an idle group | Inherent | Only a write shows a hang. An idle replica now writes every 2 s. |
| C18, X10 | A full partition drops a pair; a stopped feed's limit | Open | Fixed except for [first logins](bugs/new-keys-evict-largest-book.md) and a [new disk](bugs/restarted-partition-lacks-feed-limit.md). |
| C19 | Links and feeds after a leak or a revocation | Fixed | [Old links close](bugs/links-survive-rotation.md), and a revocation [waits for a cut-off feed](bugs/revoked-key-reads-from-cut-off-feed.md). `--keep-unregistered-keys` is no default. |
| C20 | Credentials without TLS | Open | One precaution, and one bug that has no test. |
| C21 | An empty ZooKeeper majority | Inherent | ZooKeeper needs a majority's data. Nothing that an operator has set is lost. |
| C22 | Cancel-on-disconnect in an upgrade | Inherent | The client has asked for it. A grace period keeps the orders. |
| C23 | `export` after a restore or an interrupted takeover | Open | It [fails without an owner](bugs/export-fails-without-owner.md). A reused sequence needs its time. |
| X1 | An export from old disks | Fixed | Replicas with a [witnessed loss](bugs/replicas-vote-after-witnessed-loss.md) serve none. |
| X2 | What the cluster file may change | Open | It removes no gateway, feed, partition or replica. An outdated file [still applies](bugs/outdated-file-undoes-zones.md) if the catalog does not know it. |
| X3 | Placement in zones | Text | It needs members in those zones, and `status` warns without them. Added zones add feeds. |
| X4 | Whether a restore discards a history | Text | It starts a new one. Newer data stays and can be put back, which is what the invariant requires. |
| X5 | The runbook removed every catalog | Fixed | It [keeps the other members' directories](bugs/restore-review-omits-pairs.md). |
| X6 | Keys from lost entries | Text | They are refused unless a copy of the catalog has kept their session. |
| X7 | Where a new machine learns its cluster | Text | From `cluster_id`, or else the committed catalog of a leader that its own file names, never from a link's peer. |
| X8 | "No operator action" | Text | The guarantees list the cases that need one; see C5 and C21. |
| X9 | Books that cannot be regenerated | Open | See C18. A resume can also [wait for a feed](bugs/regeneration-exceeds-page-budget.md). |
| X11 | Waits without a bound | Open | A refusal of a forwarded command could be false. The manual [lists each wait](../docs/overload.md#waits-during-an-outage). |
| X13 | The time to replace a paused owner | Text | 400 to 600 ms holds with regular heartbeats. The guarantees state both extensions, which prevent needless takeovers. |
| X14 | Exit code 4 after a started drain | Fixed | It [exits with 5](bugs/started-drain-exits-as-unchanged.md). |
| X15 | `cluster_id` and release 0.3.0 | Text | The key is added after the finalization, because 0.3.0 refuses it. |
| X16 | Connections without TLS | Text | The promise covers members. The manual names the opt-out and the benchmark's barrier. |
| X17 | `status --trading` and halted pairs | Text | Exit code 0 means that every open pair trades. |
| X18 | A login that fences every pair | Open | Once for each key after a restore. |
| X19 | Zones in `POST /v1/members` | Text | The body has `zones`. |
| CC1, CX5 | `completeCursors` and omitted cursors | Fixed | [Every resume covers the used pairs](bugs/complete-cursors-refuses-executed-order.md). `not_sequenced` is true of an invalid command too. |
| CC2 | The order of close logins | Open | The window is now 50 ms. FIX has equal times, and [overlapping logons](bugs/refused-fix-logon-ends-working-logon.md). |
| CC3 | The scope of cancel-on-disconnect | Text | A login fences every pair that the key has used. Trading within a grace period is its purpose. |
| CC4, CX8 | Deadlines and the owner's clock | Fixed | They measure [elapsed time](../docs/binary-protocol.md#accuracy-of-deadlines). After a restart of all replicas only the wall clock remains, which is a precaution. |
| CC6 | Reused identifiers after a restore | Open | [Fixed for FIX](bugs/fix-identifiers-are-reused-after-restore.md). Nothing can name an order that only lost entries had. |
| CC7 | Funds after a restore | Open | [No clock decides](bugs/clocks-decide-reconciliation.md) any more. A backup from before funds is a precaution. |
| CC8 | Results of old transfers | Inherent | A pair's memory is bounded, so an old number is rejected and never applied again. The issuer's drop copy has the transfers. |
| CC9 | Free small fills; `funds show` | Fixed | The [fraction is carried](bugs/small-fills-pay-no-fee.md), and the rows are of [one moment](bugs/funds-show-mixes-moments.md). |
| CC10 | A new pair's price band | Open | Only an operator knows the first price, so it is a precaution. |
| CC11 | Auctions | Open | A [second price](bugs/uncross-trades-at-second-price.md) remains. A cancel that no gateway has forwarded has no ack, so the gateways' outage breaks no promise. A lost end time keeps the pair closed. |
| CC12 | Long commands delay their pair | Open | See [sweeps](bugs/sweep-stalls-pair.md) and [fill-or-kill orders](bugs/fill-or-kill-unfilled-behind-cancelled-orders.md). |
| CC13 | FIX resets, resends and old `ClOrdID`s | Open | A [forgotten identifier](bugs/fix-forgotten-cl-ord-id.md) executes again, unless it is of a counter. Resets and resends follow the FIX standard. |
| CC14 | FIX without group 0, and with little memory | Open | `AvgPx` [can be 0](bugs/fix-unstored-orders-lack-prices.md). The session logs are in group 0, and a discarded status gets an error. |
| CC15 | An outdated `pair_count`; the rate limit | Text | The client [gets the new list](bugs/outdated-pair-count-gets-no-list.md) before the last result. A disconnect loses nothing. |
| CC16 | Missed public trades; a ticker's last trade | Fixed | The feed [searches for the last trade](bugs/ticker-lacks-old-last-trade.md). `resumed` false reports the gap in the trades. |
| CC17 | Callbacks, futures and the `error` listener | Inherent | A sent command cannot be withdrawn, and the rest are the conventions of an event loop. |
| CC18 | An account stream without the sink | Open | It [reports a stopped sink](bugs/account-stream-waits-for-stopped-sink.md), but not one that [lags](bugs/account-stream-waits-for-unserved-pair.md). |
| CC19 | The order of REST fills; a rotation | Fixed | The [sink continues](bugs/rotation-stops-readers.md). Pairs have no common order. |
| CX1 | The maker in an uncross | Text | Both pages make a sole post-only order the maker. |
| CX2 | A cut-off feed's tickers | Text | Streams and books end within 3 s. Statistics also follow the outcome stream, and end within 4.5 s. |
| CX3 | The relay's rejected transfer | Text | The operator corrects a row only if the pair's last number is lower. |
| CX4 | Refused cancels | Text | No gateway refuses one for load. A key's first command on a pair, and the Java client's own queue, can get a retryable refusal. |
| CX6 | Commands on a delisted pair | Text | The rules name the four that it rejects. |
| CX7 | Requotes and a reused `clientOrderId` | Fixed | The API [no longer returns an earlier order](bugs/reused-client-order-id-finds-earlier-order.md), except after a requote from before schema 3. The sink's page names the requotes. |
| CX9 | Pair lists after an auction | Fixed | They [stay current](bugs/pair-list-keeps-ended-auction.md) without a leader. |
| CX10 | FIX rejects that overtake answers | Text | Only the rejection of a malformed or unsupported message does, which is no request. |
| CX11 | A second FIX connection | Text | The binary protocol's page names that exception. |
| CX12 | Retracted outcomes, and dropped FIX messages | Inherent | Both follow a request of the operator or the client: a restore, an accepted loss or a reset. |
| CX13 | The Java client's failover times | Text | The client's page has all three, and the guarantees link to it. |
| CX14 | The early start of a drop copy | Text | The client's page links to the protocol's list. |
| CX15 | `replaced` in an uncross | Text | The WebSocket page has both causes. |
