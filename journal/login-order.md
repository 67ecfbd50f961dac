# Ordering logins that have no attempt number

## Problem

The registry ordered logins by their arrival. A login that had waited on a paused or cut-off gateway superseded its client's next login, and
cancel-on-disconnect then cancelled that login's orders. Attempt numbers prevent this, but they are optional and do not order two processes.

## Design

A late login and the login of a replacement process are the same message. Their connections differ: the late one was opened before the working
login existed. Each login entry therefore carries the registry's position at the time of its connection, and the registry refuses it if the session
has logged in since. The refusal is retryable. A live client connects again and succeeds, and an abandoned connection cannot.

These sources of the position were compared by argument; only the last was built.

| Source | Result |
|---|---|
| The shard's cursor on the registry | It trails by up to 100 ms, so a client that reconnects at once would be refused because of its own previous login. |
| A timestamp | It compares the clocks of the gateway and of successive owners. After a move to a slower clock, every retry would be refused. |
| `ConfirmOwner` when the connection is accepted | Exact on a healthy gateway, but a cut delays it together with the login. |
| **That response if it arrives within 50 ms of the connection, and otherwise the cursor** | Chosen. The kernel accepts connections during a pause, so the cursor is then one from before the connection. `TCP_INFO` gives the connection's age; without it, a late tick shows a pause of 250 ms. |

The login waits for the response, which is one round trip without a disk write, shared by all connections of that moment. A numbered resume has
an exact order already and does not wait. A connection that closes during the wait, or in the millisecond after it, submits nothing.

## FIX

A FIX logon fences the session's log before it reaches the registry, and that already ends the working logon. The log's epoch orders two logons by their arrival, so it
does not help either: an independent model-run check ended a working login with a `Logon` that had waited on a paused gateway.

The check must precede the fence, and the registry has no read of one session. After a pause, the gateway therefore compares the registry's confirmed end with its
cursor from before the pause, and closes the connection if any entry lies between (`LateLogonTest`). On a busy venue that costs each logon of that second a reconnect.

That covers only a pause. For a delay in the network, the `Logon` carries its `SendingTime`. `MsgSeqNum` does not help, because each reset has 1. The accepted `Logon`'s time must be
readable before the fence. Only the last of these was built:

| Where it is stored | Result |
|---|---|
| The session's log | Two more round trips for each logon, and 8 bytes in each transaction. A logon can lie between the read and the fence. |
| The registry | One more commit for each logon, with the same race. |
| **The writer's name in the journal's promise** | Chosen (`LogonOrder`). A takeover [reads that promise](bugs/refused-fix-logon-ends-working-logon.md) before it fences, so there is no new message or format. |

Two machines of a client have two clocks. At first, a replacement with a slower one was refused once, and its next `Logon` was accepted if it had the same age on the
gateway's clock. That was a wrong guess: a path with a constant delay gives every abandoned `Logon` the same age, and a model-run check ended a working login with the second one.
The two cases send the same bytes at the same times, so the exception is gone. A replacement now waits until its clock has passed the last `Logon`'s `SendingTime`.
That delays it only if the predecessor logged on more recently than the clocks differ.

Two `Logon`s with equal `SendingTime` can be identical byte for byte, so nothing orders them. A binary or WebSocket login has no client time to compare with, so a `Logon` that is over 250 ms old carries the registry's cursor at its `SendingTime` as its position.
The registry ignores that after another `Logon`. Otherwise a client with a slow clock would be locked out by its own failed attempt. A position for every `Logon` was tried first: the cursor trails, so it
refused a `Logon` right after a binary login, and nine tests failed.

Without `CancelOnDisconnect` the answer can precede the login, so even a young `Logon` needs a position. `LogonPosition` [reads the registry's end between the `Logon` and the answer](bugs/closed-fix-logon-ends-later-login.md). That does not trail.

## What the message cannot carry

A login without numbers has no time in it. A delay below 50 ms looks like ordinary scheduling. A client that gives up within that time, keeps the first connection open and completes another
login can still be superseded. A lower limit would instead refuse ordinary reconnects on a busy machine. Attempt numbers remain the exact order.

With a round trip to the registry above that limit, a login just before the connection and one just after it give the gateway the same response at the same time. One of the two answers must be wrong, and
the retryable refusal of the first case costs less than the cancelled orders of the second.

## Evidence

`LateLoginTest` has a delayed link, a pause, a cut, consecutive logins and a standby connection. Its case without numbers was an expected failure before.
