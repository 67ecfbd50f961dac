# Without TLS, the admin token could reach another local user

- **Symptom:** A command checked who owned a loopback port, and then sent the token. A user who bound the port in between, or a system account, received it.
- **Fix:** The command sends an HMAC of the request, the address and a nonce of the coordinator's process. While another user holds the port, the process with that address and
  nonce no longer exists, so the signature needs neither a clock nor a record of earlier requests. It costs one more round trip for each coordinator and command.
- **Downgrade:** A listener could claim to be release 0.5.0 by sending no nonce. The command then uses the token only if this machine's stored catalog is below feature level 4.
- **Not changed:** With TLS or a trusted network, commands send the token, so proxies keep working. Responses are not signed, so the check of the port's owner stays.
- **Test:** `AdminTransportTest.shouldSendTheTokenInPlaintextOnlyToAListenerThatMayRunThePreviousRelease` fails without the fix. `CoordinatorServerTest` covers the signature's scope.
