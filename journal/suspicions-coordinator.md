# Settled suspicions about the coordinator

## The placement record and ZooKeeper's 1 MiB limit

No bug. `ZooKeeperStore` compresses each record. Generated JSON with the record's fields for 10,000 pairs had 2.3 MB, and 0.43 MB after gzip,
with every pair hot, moved by an operator, and on a random one of 1,000 partitions.

## An owner stores a checkpoint beside its standby

No bug. `StandbyCheckpointTest.shouldStoreCheckpointsOnlyFromTheStandby` failed on 2 or 3 of 60 seeds. The owner learns of the standby's
checkpoints through the leader, up to 250 ms late, and stores one itself after four intervals without any. The test's interval was 100 work
units, so a burst of 400 within that delay triggered the documented fallback. The test now uses 400, with the same load and assertions, and the owner
stored nothing on all 60 seeds.
