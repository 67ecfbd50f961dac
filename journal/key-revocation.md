# Orders of a revoked key

## Problem

A revocation only disconnected the key. Its orders stayed, another key of the account could replace them, and their fills
went to the revoked session, so nobody received them.

## Options

| Option | Result |
|---|---|
| Pass the orders to a named successor key | Not built. It needs a successor on every revocation, and still needs cancellation where there is none. |
| The coordinator submits an entry to every pair and stores its progress, as for a disabled account | It does not cover keys that 0.1.0 revoked, and a new secret would cost an entry per key and pair. |
| Each owner compares its pair's sessions with the catalog and journals `REVOKE_SESSION` | Chosen. It stores nothing, so a crash or a migration only restarts the comparison. |

The entry also rejects the session's later commands, so commands in flight need no second pass. With the owners alone,
`key revoke` could return up to a tick before the cancellation, and a script's next command could still reach the order. The
coordinator therefore submits the same entry too, and responds when every pair that has an owner has applied it.

A revocation became a random action of the simulation. 4 of its first 2,000 seeds failed, all in the harness: a restarted
client did not expect `KEY_REVOKED`.
