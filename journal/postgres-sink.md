# The PostgreSQL sink

| Question | Choice | Alternative |
|---|---|---|
| Exactly once | A compare-and-set of each pair's cursor, in the rows' transaction. Any failure restarts from the stored cursors. | Idempotent inserts would not protect order states from a second writer that lags. |
| Fills | A view of `trades`, with an index for each side | A table triples the rows of a trade. |
| Requotes | An order that ends without a fill leaves no row. One that also began in the batch is never written. | Keeping each account's last 100 would need a pruning query for every account in every batch. |
| Batch size | Whatever arrived during the previous transaction, up to 100,000 rows | A slow database thus gets larger batches, in which more changes of one order merge. |
| Migrations | Numbered SQL files, applied under an advisory lock in 20 lines | A migration library would join the class path of every node. |

With the cluster, the sink and the database on five shared cores of an overloaded machine, a catch-up read 139,000 to 157,000 outcomes/s in three runs, and stored
28,000 trades/s in one with more trades. An outcome cost about 5 µs of CPU time in the sink and 6 in PostgreSQL. The floors of 500,000 and 30,000 are not shown.
