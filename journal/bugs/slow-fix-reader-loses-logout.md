# A slow FIX reader lost answers and the confirmation of its Logout

- **Found by:** independent model-run check, login6-3.
- **Symptom:** A client sent a mass status request for 30,000 orders and a Logout, and read 80 to 140 KB/s. It got 7,000 to 17,000 reports and no Logout.
- **Cause:** The gateway closed the connection once the Logout was queued, which discards what the socket has not accepted. The Logout's timeout also ran
  while the client read the kernel's buffers, although it is meant for answers that the cluster does not give.
- **Fix:** After a client's Logout, the connection closes when its queue is empty, or after a heartbeat timeout without input or progress. The login
  ends without waiting for that. A full socket stops the Logout's timeout, except with cancel-on-disconnect.
- **Test:** `FlowControlTest.shouldConfirmALogoutToAClientWhoseSocketIsFullForLongerThanTheLogonTimeout` and `shouldCloseAClientThatNeitherReadsNorSendsAfterItsLogout`.
- **Changed test:** `shouldCancelOnDisconnectIfAClientDoesNotReadTheMassStatusBeforeItsLogout` required the loss of the gateway's Logout, and now requires its delivery.
