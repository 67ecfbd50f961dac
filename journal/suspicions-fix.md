# The catch blocks of the FIX gateway

A model-run reading asked what each of them may hide.

| Location | Result |
|---|---|
| `InboundMessage.parseText` | A bug: see [bug-fix-input-blocks-session.md](bug-fix-input-blocks-session.md). |
| `FixSession`, around `Session.next` | QuickFIX/J answers a client's errors itself, so an exception is the gateway's. It is now logged without its text, which may quote the key, and the connection closes. |
| `FixConnection.runGuarded` | It stays, so that one session cannot end the gateway. `SimulatedVenue` fails every test in which it caught an exception; none does. |
| `StoredSession.runGuarded` | It stays retryable: after a journal loss the next logon loads a fresh state, and a later release reads a later format. The cause is logged, and `SimulatedVenue` counts it too. |
