# JVM options: ZGC, huge pages for direct memory, no avoidable safepoint

## Problem

The target is a p99 of 5 ms in the worst second. One pause of 15 ms in any process on the order path delays more than
1% of that second's commands by over 5 ms. Twenty to a hundred JVMs share one machine, so each must also be small and
idle cheaply. All figures are from JDK 17 on the 32-core VM while builds ran on it (load average 10 to 45), so maxima
include waiting for a core.

## Collector

The first guess was the serial collector: the order path allocates almost nothing, the live heaps are under 100 MB, and
it has the cheapest barriers and no threads. Its log from `slice` refuted that. One run each:

| Role | Serial: young pauses | ZGC: pauses including time to safepoint, median and maximum |
|---|---|---|
| Journal | 23 to 52 ms, then 14 to 24 ms, then 1.4 to 9 ms every 5 to 10 s | 0.15 and 7.2 ms |
| Feed | 29 and 36 ms, with 71 MB of cache live | 0.25 and 8.1 ms |
| Partition | none under load; 4 to 38 ms in the warm-up | 0.24 and 88 ms, warm-up included |
| Gateway | none in the 35 s of load | 0.19 and 3.1 ms |

The three replicas of a group allocate at the same rate, so their first two serial pauses began within 340 ms and 54 ms
of each other; a quorum does not reliably hide them. The end-to-end latencies of both runs were dominated by the other
load on the machine and decide nothing. The cost of ZGC's load barriers was not measured.

Nodes that carry orders use ZGC. Proactive cycles ran every 4 to 10 s in a journal node with two thirds of its heap
free, so they are off, and the collector has 2 threads; those two settings were chosen after the run above. ZooKeeper
and coordinators use the serial collector and only the C1 compiler, which keeps them at 100 to 150 MB.

## Other options

| Option | Evidence |
|---|---|
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, with a fixed `mmap_threshold` | Books are direct buffers from `malloc`, which no JVM option affects. A dependent random load over 512 MiB in 8 MiB buffers took 248, 286 and 304 ns with it, and 371, 377 and 390 ns without, run alternately. Allocating that memory was not faster: 0.5 to 1.4 s, against 0.3 to 0.6 s. |
| `-XX:MetaspaceSize=128m` | Class loading caused a full collection of 44 ms in a coordinator. |
| `-XX:+AlwaysPreTouch` | First touch costs 1.1 to 2.7 s per GiB on this VM, which would otherwise fall on an event loop. It is off below 4 cores, and when the host's heaps exceed a quarter of its memory. |
| `-XX:+PerfDisableSharedMem`, `-XX:GuaranteedSafepointInterval=0`, `-Xlog:async` | They remove a mapped file, a periodic safepoint and a synchronous log write. Precautions, not measured. |
| `-XX:MaxDirectMemorySize` | The default is the heap size, far below one large book. |

## Start-up

The default cluster of 15 processes is ready in 7.1 to 7.7 s on JDK 17 and 25, of which the partitions' warm-up takes 4 s.
An idle node uses 1 to 5% of a core. A class data sharing archive of the command line, YAML and logging classes reduced
the CPU time of a JVM's start from 1.5 to 1.7 s to about 1.2 s. It needs a training run per build, JDK and collector,
and was not adopted.
