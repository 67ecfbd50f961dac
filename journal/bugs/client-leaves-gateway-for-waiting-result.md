# The clients left a working gateway because one pair's result waited

- **Found by:** independent model-run check, sessions 9.
- **Symptom:** After one cancel on a pair without a journal quorum, the Java and TypeScript clients closed their connection in 10 s. Cancel-on-disconnect then removed the orders on
  healthy pairs. Without it, the resume waited for that pair, so the session could cancel nowhere.
- **Cause:** The progress timeout blamed the gateway for every missing result.
- **Fix:** At the timeout a client asks for a gateway on which its pairs can commit, and keeps its login until one confirms that. It never moves if that would cancel its orders.
  The WebSocket protocol needed `readiness_check` for this.
- **Rejected:** Deleting the timeout. One of two gateways that is cut off from an owner and from the other gateway keeps its sessions, and only the client can leave it.
- **Test:** `SessionOutageTest.shouldKeepACancelOnDisconnectSessionWhileItsCancelWaits` and `shouldCancelOnAHealthyPairWhileAnEarlierCancelWaits`; `timeouts.test.js`; `ReadinessCheckTest`.
- **Cost:** A waiting session opens a connection every 2 to 10 s. Gateways of 0.4.0 [lack the message](typescript-client-stays-on-old-gateway.md).
