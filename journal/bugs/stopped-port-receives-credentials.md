# A local user on a stopped node's port received keys and the admin token

- **Cause:** without TLS, which is the default on loopback, a client sent its credential first and never learned who listened.
- **Fix:** `ListenerOwners` reads the listener's user from `/proc/net/tcp`. The Java client checks after it has connected, and the admin client before each
  request, because the JDK's HTTP client does not expose its socket. A port without a listener gets nothing, since it could be bound a moment later.
- **Tests:** `ForeignListenerIT`, `ListenerOwnersTest`.
- **Rejected:** a challenge and response does not help by itself, because the listener can relay it to a running node and keep the session. It needs
  channel binding, which is TLS. TLS by default would break every documented `ws://`, FIX and `curl` example.
- **What no fix can cover:** those programs send the credential in their first message, and no Beacon process runs at either end of that connection.
