# A grace period before cancel-on-disconnect

## Problem

Each new login cancels the orders of a predecessor with cancel-on-disconnect. A maker therefore cannot leave a gateway that is about to restart, and a rolling upgrade empties its quotes.
The options below were compared by argument.

## Who keeps the deadline

| Option | Result |
|---|---|
| The gateway delays `SESSION_END` | The gateway is what restarts. |
| The owner delays it in memory | A takeover forgets the delay, and the next fence must still know whether to cancel. |
| **The pair's state, with a `SESSION_TIMEOUT` entry from the owner** | Chosen. The log orders the expiry against the next login, and every replay agrees. |

The entry names a time, not a session. One entry serves all sessions of a lost gateway, and a late one cannot end a newer period. The owner takes the higher of its wall clock and the
deadline's start plus its monotonic time since it first saw it. A successor with a slower clock therefore delays the cancellation by at most one period.

## How a pair learns the period

The period could replace the flag byte of every command. That byte is in the matcher's fast path, in the entry codec and in each ack, and older rules read other values as false.
Only the fence carries it instead. Such a login also fences each pair together with its first forwarded command there, which costs one entry per login and pair. From rules 5, `SESSION_END` has the period too, so it needs no fence.

## Logins that fail

A resume fences its healthy pairs and then waits for one without an owner. If each attempt renewed the period, the orders would stay while their maker could not cancel them. In rules 4 a fence
only stopped the deadline, and the end of a login that was never accepted started the same one again. That still suspended it for the wait, and a lost gateway could not say that its login had failed.

Rules 5 have one rule instead: a deadline starts when a login ends, and while it runs, only an accepted login changes it. These ways to tell a pair of the acceptance were compared by argument:

| Option | Result |
|---|---|
| The gateway ends a login that takes longer than its period | A period of 1 ms would allow no login, and a lost gateway would still renew it. |
| The gateway fences only once every pair can commit | It misses a pair that has just failed, and a replay that waits for a feed. |
| A second entry commits on every pair before `LoginAccepted` | It adds a commit to each resume. A pair that fails between the two suspends the others again, so orders trade late. |
| **A second fence, sent together with `LoginAccepted`** | Chosen. If it misses the deadline, the orders are cancelled and reported, which is the safe error. |

The first fence's outcome says whether a deadline runs. Only those pairs get the second, so other logins cost nothing more, and the gateway needs no feature level. It precedes the login's commands, so no
old deadline can cancel a new order.

## A timeout that the client renews

`cancel_all_after` stores its deadline in the same table, so the expiry entry, the owner's timer and the snapshot are shared. The deadline belongs to the account, like a mass cancel, so that
a separate watchdog session can hold it. A renewal is never refused for load, because an overload would otherwise cancel the makers' quotes.

Renewals keep some deadline running all the time. The owner's clock offset, which it took from a faster predecessor, would then never be reset, and would shorten every later timeout. It is now reset
for a deadline that started in the owner's past. A new owner also checks the deadlines before it admits a command.
