# The Java client stays on a slow gateway for 3 to 5 s

- **Status:** Fixed by [probes every 200 ms](../gateway-failover.md#slow-gateways-and-balance). The attempts below preceded that.
- **Found by:** a model-run review of [weakened tests](../restored-tests.md).
- **Symptom:** A gateway answers after 150 ms, and the session has not moved after 2 s. No command is lost, and the documented 3 s hold.
- **Cause:** A move needs three successive probes, one per second, that are ten times faster.
- **Failed attempts:** Each variant ran one session for a simulated hour in the fixture of `GatewaySelectorTest`, with one seed. Three equally
  saturated gateways each drew a log-uniform delay of 2 to 200 ms at a fixed interval, so every move was needless.

  | Rule | Moves, for intervals of 0.2, 0.5 and 1 s | Tests |
  |---|---|---|
  | Three probes, 1 s apart (kept) | 0, 2, 4 | Both open tests fail. |
  | Three probes, 0.3 s apart | 1, 27, 118 | One still fails. |
  | One probe | 257, 261, 304 | Both pass, and `shouldStayWhenEveryGatewayIsSaturatedAndResponseTimesVary` fails. |

- **Why it stayed open:** For its first 2 s, a slow period that then ends looks like one that lasts. A rule that leaves the second also leaves the
  first, with all sessions at once, and each move adds a resume and refuses queued commands. An earlier rule of that kind caused
  [10,250 moves in 16 s](../gateway-failover.md) during a surge.
- **Test:** `GatewaySelectorTest.shouldLeaveASlowGatewayInAboutTwoSeconds` and `shouldLeaveAnIntermittentlySlowGatewayInAboutTwoSeconds` failed before the fix.
