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

## The limit of one pair

A pair's rows share a transaction with its cursor, so they use one PostgreSQL process. In a catch-up of `taker-surge`, the upsert of `orders` took 88% of the statements' time. For 400,000 of those rows,
one run each on a loaded machine:

| Statement | µs per row |
|---|---|
| Upsert | 8.6 |
| **Plain insert, for an order that began in the batch** | 5.7 |
| The same without the two indexes by account, which the REST API needs | 2.2 |

One pair is thus limited to about 175,000 changed orders a second. Dividing a pair's orders among connections would need prepared transactions, which PostgreSQL disables by default, or a cursor for each
part, so that no table would be complete up to one sequence. Neither was built.
