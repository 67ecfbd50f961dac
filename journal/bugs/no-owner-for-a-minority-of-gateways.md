# A pair had no working owner while only a minority of the gateways reached a usable partition

- **Status:** Fixed.
- **Found by:** the simulation, once `LivenessCheck` let a cut split the gateways.
- **Symptom:** The owner reached two of three gateways, but no journal quorum. Another partition reached a quorum, the coordinators and
  the third gateway. The pair traded nowhere until the cut ended.
- **Cause:** A partition that most gateways cannot reach was never a successor while any other partition was reachable, even one that
  could not serve the pair.
- **Fix:** Such a partition is the last resort, if it hears a gateway. It keeps the pair until a ready partition can serve it.
- **Test:** `PartialCutTest.shouldTradeOnAMinorityOfTheGatewaysIfOnlyTheirPartitionReachesAQuorum`.
