# Ending a lost login

## Problem

`GATEWAY_LOST` cancelled orders but left the login running. With checks for both directions, 9 of 300 simulation seeds failed,
and `LostLoginTest` had 31 resent orders accepted after the cancellation.

## Decision

The entry now ends the login in the pair's state, and tells the gateway. That notice cannot cross the fault that caused it.
The options for that time were compared by argument.

| Option | Result |
|---|---|
| Wait for the notice | The client believes in its orders until the cut ends. |
| Read the notice from a feed | Exact, but fails when the feed is on the gateway's side of the cut. |
| **The gateway runs the owner's timeouts too** | Chosen. It also ends such logins when a pair has no owner for `gateway_loss_millis`. |

A pair that has never seen the login cannot fence it, so the gateway does not resend the commands of an ended
cancel-on-disconnect login. A session with an empty chain is not ended: a login without state fences every pair.
