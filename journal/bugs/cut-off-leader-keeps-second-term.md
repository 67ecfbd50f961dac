# A leader beside the minority of the gateways kept a second term

- **Status:** Fixed.
- **Found by:** independent model-run check, control7-1.
- **Symptom:** The leader was cut off from a partition and most gateways. If it was elected again during the cut, or if the cut reset its
  connections, it did not resign, and those gateways could not trade.
- **Cause:** `LeaderIsolation` resigned once per outage, and counted a node whose connection was reset as crashed.
- **Fix:** `LeaderStatus` tells the coordinators how many gateways and partitions each one hears. A leader that misses a partition and most
  gateways, for any reason, resigns while another coordinator hears more or is not heard. The interval doubles without a limit. The log
  names the cause.
- **Not chosen:** Resigning at doubling intervals without that evidence. It changes the leader needlessly when the nodes are really down.
- **Tests:** `PartialCutTest.shouldKeepTheMajoritysOwnerIfACutOffCoordinatorIsElectedAgain` and
  `shouldReplaceAnOwnerIfTheCutResetsTheLeadersConnections`.
- **Cost:** Two fields in `LeaderStatus`. While a coordinator, a partition and most gateways are all down, each other coordinator resigns about
  12 times in the first hour.
- **Measured cost** (independent model-run check, control9): With a coordinator, a partition and two of three gateways killed, there were 8 resignations in
  each of two runs, and none before the fix. The admin API had no leader for up to 1 s, and a takeover in that gap was ordered after 118 ms instead of 4.
