# The last gateway disconnects sessions that no other can serve

- **Found by:** independent model-run check, protocols2-5
- **Symptom:** With one of two gateways down, an order on a pair without an owner ended its session. With both running it was
  only refused.
- **Cause:** `PeerGateways` cannot tell stopped peers from a network split.
- **Fix:** Open. Without the majority rule, sessions would stay in the minority of a split.
- **Test:** `CutOffGatewayTest.shouldKeepSessionsWhileTheOtherGatewayAndAnOwnerAreDown` is expected to fail.
