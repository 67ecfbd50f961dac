# Settled suspicions about the coordinator

## The placement record and ZooKeeper's 1 MiB limit

No bug. `ZooKeeperStore` compresses each record. Generated JSON with the record's fields for 10,000 pairs had 2.3 MB, and 0.43 MB after gzip,
with every pair hot, moved by an operator, and on a random one of 1,000 partitions.

## An owner stores a checkpoint beside its standby

No bug. `StandbyCheckpointTest.shouldStoreCheckpointsOnlyFromTheStandby` failed on 2 or 3 of 60 seeds. The owner learns of the standby's
checkpoints through the leader, up to 250 ms late, and stores one itself after four intervals without any. The test's interval was 100 work
units, so a burst of 400 within that delay triggered the documented fallback. The test now uses 400, with the same load and assertions, and the owner
stored nothing on all 60 seeds.

## A hot pair's standby is ordered and released as a duplicate, twice in one surge

No bug found. A standby moves by loading a second copy, and `duplicate` is the logged cause both when the first copy is released and when a move is
abandoned because the costs have changed again. `keepBestStandbys` never releases the only loaded standby as a duplicate. Scripted surges of 60 s
(1 and 200 MB, 100,000 to 1,200,000 commands per second) had at most two `FollowPair` orders for the pair, and none after the first 5 s. Scripted
standbys load at once and cost no time, so this does not rule out a load that itself delays its partition and is abandoned for that.
