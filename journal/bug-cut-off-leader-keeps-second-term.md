# A leader beside the minority of the gateways keeps a second term

- **Status:** Open. No fix was attempted.
- **Found by:** independent model-run check, control7-1.
- **Symptom:** The leader is cut off from a partition and most gateways. If it is elected again during the cut, or if the cut resets its
  connections, it does not resign, and those gateways cannot trade.
- **Cause:** `LeaderIsolation` resigns once per outage, and counts a node whose connection was reset as crashed.
- **Test:** `PartialCutTest.shouldKeepTheMajoritysOwnerIfACutOffCoordinatorIsElectedAgain` is expected to fail. No test shows the reset.
