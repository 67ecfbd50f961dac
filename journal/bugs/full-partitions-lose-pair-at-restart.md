# A restart of two full partitions left a pair without an owner

- **Status:** Fixed.
- **Found by:** independent model-run check, memory7-2.
- **Symptom:** Books nearly filled two partitions. After both had restarted, the largest pair stayed at `no ready partition has enough memory`,
  or was quarantined.
- **Cause:** The partition that was ready first took the other's pairs before its own, and the rest then fitted nowhere. The
  [earlier fix](full-partition-loses-pair-at-restart.md) also added the headroom to a report that was clamped at 0, and so ordered takeovers
  that did not fit. Restarted coordinators knew no sizes at all.
- **Fix:** The report is not clamped, so the coordinator derives each partition's budget. `MemoryReservations` reserves each pair without an
  owner on its last owner before any other pair is placed there. `PairSizes` stores the sizes and owners for the next leader.
- **Test:** `FullRestartTest`. Real processes with 128 MiB showed the symptom, and do not with the fix.
- **Cost:** Up to one more ZooKeeper write per second, once all books together exceed half of the smallest partition's share.
- **Second cause:** With clients that kept sending resting orders, the loaded books grew while one of 44 MiB loaded, and the partition
  dropped that one. It charged a takeover only for what it had loaded. The takeover order now has the pair's size, which limits the other
  books' growth. Of 12 timings of `FullRestartTest.shouldDropNoPairIfOrdersArriveDuringTheRestart`, 4 dropped the pair before, and none after.
- **Not reproduced since:** In 2 of 24 other timings, the test's third partition, which has 352 KiB for books, dropped a pair of 177 KiB. Its reserve of 22 KiB is probably
  smaller than the steps in which its books grow. With the [reserve](../../docs/memory.md#the-reserve) of 0.5.0, none of 16 round delays from 0.1 to 5 ms drops a pair.
  The original timings were not recorded.
