# A slightly delayed login ended the working one

- **Found by:** an independent model-run check, suspicions 6 and sessions 8.
- **How it showed:** A login without attempt numbers waited for 100 ms on a paused gateway, on an open or a closed connection. It superseded its client's next login.
- **Cause:** The gateway noticed only pauses above 250 ms, and it submitted a login before it learned of the close behind it.
- **Fix:** The kernel's `TCP_INFO` gives the connection's age. Above 50 ms, the login gets a [position](../login-order.md) from before the connection. A login also waits 1 ms for a close. An open connection with a shorter delay can still win.
- **Test:** `ShortLoginDelayTest`, `AcceptDelayTest`.
- **Cost:** Every login but a numbered resume takes 1 ms longer. A reconnect right after the key's previous login is now refused, retryably, from a round trip to the registry of 50 ms, instead of 150 ms.
