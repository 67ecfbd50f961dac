# Changing members and the secret of a running cluster

## Problem

Only a partition could be added by command, and it then had to be listed in every cluster file. A new shared partition renumbered
the spares. A new secret needed a stop of all nodes, and revoked the keys of release 0.1.0.

## Options

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| How a command survives an unchanged cluster file | The catalog lists the added and removed members | Ignoring the file after the first start: moving a cluster to new addresses needs it |
| Stable names | A gateway, feed or partition keeps the index that the catalog has for its address | Numbering spares from a fixed base, or indexes in the file: both change released names or files |
| Links between machines in different steps of a rotation | Each accepted secret gives half of the proof | Announcing accepted secrets in the hello, which lets anyone test guesses offline. A third step in which nodes switch what they send. |
| Keys of 0.1.0, which no registry lists | The catalog keeps their secret, encrypted under the current ones, for their session range only | Registering them at login, which loses the keys of absent traders |
| ZooKeeper, which has one password per user | Its server restarts inside the process | A second user, which the records' ACL does not name |

The old secret can still produce keys in that range. That is the price of keeping them, so a leak needs `key revoke-unregistered`.

## FIX session logs

Their entries share archive files with the pairs' entries, and replicas compare those files, so a prefix of one log cannot be
dropped. `journal offload` bounds the node's disk for both.
