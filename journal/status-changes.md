# What a change of trading status costs other pairs

**Problem.** The worst second of `slice-funds` is the one in which four [auctions](auctions.md) start. Each status command commits two catalog versions, one for its
revision and one with the result. Every node decodes each on an event loop, and stores the newest on a worker.

## Cold code

These are CPU times of one run each, on a loaded 32-core machine. The warm-up decodes and applies 300 changes of a one-pair catalog on a thread of its own, while the node starts.

| On a journal's, partition's or gateway's event loop | Before | With the warm-up |
|---|---|---|
| Decoding the first change | 8.4 to 11.3 ms | 0.9 to 1.7 ms |
| Decoding each of the next five | 0.8 to 1.7 ms | 0.5 to 1.1 ms |
| Applying a change | 0.2 to 1.1 ms | The same |

The warm-up took 0.3 to 0.7 s there, and nothing waits for it.

## The stores

Four concurrent status commands made each node store its catalog two to four times, with two syncs each, on the one disk that the journal replicas share in a benchmark. One run skipped
the stores in alternate periods of 6 s, with four auctions every 4 s. Its p99 values were 10 to 930 ms with the stores and 13 to 177 ms without, on a machine whose other seconds reached 240 ms. That decides nothing.

The stores are therefore unchanged. Delaying them would spread the syncs, but a restore imports halts from these copies, and a node that is killed during the delay would have none.
Skipping a version that has no content would halve them, but the copies' versions also reveal old journal disks.
