# The catch blocks of the FIX gateway

A model-run reading asked what each of them may hide.

| Location | Result |
|---|---|
| `InboundMessage.parseText` | A bug: see [bugs/fix-input-blocks-session.md](bugs/fix-input-blocks-session.md). |
| `FixSession`, around `Session.next` | QuickFIX/J answers a client's errors itself, so an exception is the gateway's. It is now logged without its text, which may quote the key, and the connection closes. |
| `FixConnection.runGuarded` | It stays, so that one session cannot end the gateway. `SimulatedVenue` fails every test in which it caught an exception; none does. |
| `StoredSession.runGuarded` | It stays retryable: after a journal loss the next logon loads a fresh state, and a later release reads a later format. The cause is logged, and `SimulatedVenue` counts it too. |

The same reading suspected four faults of memory and waiting. All were bugs: the [message index and stalled
loads](bugs/fix-index-and-stalled-loads.md), [fills that starve a cancel](bugs/fix-fills-exceed-memory.md), and the [delayed
cancel-on-disconnect](bugs/fix-logout-delays-cancellation.md).

## Stored sessions after the budget has shrunk

A small heap [lowers](bugs/budgets-exceed-heap.md) `max_memory_bytes`. A model's reading found no loss of a stored session's own state:

- `max_open_order_count` does not shrink. Only the [limit on orders of other protocols](../docs/fix.md) does, as documented.
- Loading an earlier checkpoint removes only such orders
  (`TradingCheckpointTest.shouldLimitTheOrdersOfOtherProtocolsInAVersion2Checkpoint`).
- A replay with another limit may count other order numbers, but each request logs its `clientOrderId`, and later ones are above it.
- A session that no longer fits is disconnected with `SESSION_MEMORY_LIMIT`, and its log remains. The changelog's upgrade step keeps the budget.
