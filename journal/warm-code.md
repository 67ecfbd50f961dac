# Keeping the warm-up's compiled code

## Problem

In `slice`, a spare that took the hot pair started 200 compilations in that second, and ran the matcher and the publisher in profiling code for 1 to 4 s. All three journal
replicas discarded `Replica.RequestHandler.onFrame` at the first cutover. The evidence is from `-Xlog:jit+compilation=debug` and `-XX:+LogCompilation` on JDK 17.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| Classes were preloaded after the warm-up | A second implementation of `Connection` and of `PairSubscription.Listener` invalidated the code that called the first | A thread loads them from the start of the process. Those invalidations are gone |
| The warm-up's event loops ended with an unlinked lambda | `NettyNetwork.flushConnections` was discarded in the last round, after which nothing compiles it again | A plain loop in another method |
| The optimizing compiler traps at a `new` or a lambda that has never run, even if the class is loaded | The trap was at the first `JournalAppendProbe` | The handlers of journals, their writers and partitions pass rare messages to a second method |
| The optimizing compiler needs longer than the warm-up. One round's method took 1.1 s. The JVM raises its thresholds with the queue's length, and drops a task whose method has been idle for 50 ms | `Matcher.runStep` and `SubscriberGroup.publishOutcomes` were still in profiling code at the cutover | A spare has lower, fixed thresholds, and keeps its queue |

The table gives the bytecode of the methods that a spare passed to the optimizing compiler in the 3 s after a cutover, without seconds of under 800 bytes. Each row is one run on a shared Xeon machine, unless it says otherwise.

| Variant | Bytes |
|---|---|
| Before, on an idle EPYC machine; in `wide-makers` | 8,400; 11,100 |
| A kept queue and fixed thresholds, on the EPYC machine | 7,600 |
| The same with thresholds of 1,500 calls and 4,000 loop iterations, in a small `slice` | 900. The compiler worked until 20 s after the start |
| **Thresholds of 2,500 and 10,000, and the earlier preloading,** in that `slice` | 2,600 |

Other partitions keep the default thresholds, because their own traffic finishes the compilation.

## Wrong guesses

I blamed the trap in the journal on an uninitialized class, and then on the JVM's check of each jar's protection domain. Neither initializing the preloaded classes nor
`-Djava.security.manager=disallow` removed it.

## Result

On the EPYC machine, the target of the second migration compiled 1,350 bytes in `slice` instead of 8,400, and under 800 in each second of `growing-book`. No handler of a frequent message was discarded at a cutover.
The effect on the cutover's p99 was below the noise of those runs.

## Other JVMs

In one run of `slice` there, nodes with equal loads had different options. Cells are the event loop's share of a core, in percent. None was adopted.

| Role | JDK 17 and the defaults | JDK 25 | JDK 17, the parallel collector and huge pages |
|---|---|---|---|
| Partition | 47 | 47 | 44 |
| Journal | 38 | 38 | 39 |
| Gateway shards | 77 to 89 | 77 to 86 | |
