# Trying each memory budget at ten times its size

## Problem

Five kinds of permitted input ended a node: connections without a login, a growing book, many FIX logs, FIX identifier history,
and archive indexes. Fixing those five would have left the next one, so each role's consumers were listed and given a budget.
[The manual](../docs/memory.md) has the budgets. This is how each was tried.

| Consumer | Trial | Real processes |
|---|---|---|
| Connections and incomplete input | 40,000 connections on 7 ports, 19,000 open at once | yes |
| Unsent output | `ConnectionBudgetTest`, without sockets | no |
| Gateway session buffers | `BufferBudgetTest` | no |
| Books | `memory-limit` at 3,840 MiB: it stops at 18.6M orders | yes |
| Entry queues, retained outcomes, copied pages | `MemoryShareTest`, 10 to 30 times each share | no |
| Journal logs, indexes and reads | 600,000 logs and 4,000 readers, at 1 GiB of direct memory; two replicas stopped working at 512 MiB | yes |
| Checkpoint transfers | `TransferSchedulerTest`, 4,000 transfers | no |
| Feed blocks, index, reads, subscriptions and replays | `FeedMemoryTest`, `ResumeCostTest`, `MarketDataMemoryTest` | no |
| FIX identifier history | 2,040 sessions with 10,000 UUIDs each: 424 MB of a 960 MiB heap | yes |
| FIX open orders, kept state and resends | `TenfoldLoadTest` | no |
| Market data messages and levels; invalid WebSocket commands | `MemoryBudgetTest` | no |
| Keys, revocations and pairs | `CatalogSizeIT`: 600,000 keys and 4,000 pairs, with one coordinator | yes |
| Partitions and disabled accounts | `CatalogGrowthTest` | no |

## What the trials found

- A market data table kept its peak capacity, so each log that had once been the busiest held a table for the whole retention.
- Memory is not the coordinator's first limit. At 10,000 pairs it used 153 MB, but its thread was saturated and it ordered false
  takeovers. With three coordinators on a contended host, the run with 600,000 keys timed out at 529,000 and logged 2,126 fenced
  owners; the cause is not known.
- Cancelling an owner's regeneration for lack of memory has no test of its own.

## `memory-limit` with too few cores

On 6 cores at 73d1fb9, the scenario failed with 2,036 unresolved commands and 192 violations; those printed were all beyond the end
of the recorded stream. With `drain_timeout_seconds: 120` instead of 8 it passed: the one generator thread, sending 29M refused
attempts, was 28 s behind its schedule. So the recording had been cut while commands were still being sent. The independent check
saw the same pattern once. A run that ends this way should say so instead of listing violations; that is not built.
