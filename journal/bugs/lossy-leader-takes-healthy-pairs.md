# A leader in a zone with packet loss took pairs from healthy owners

- **Found by:** independent model-run check, handoff 2.
- **Symptom:** With 40% loss on the links of the leader's zone, sessions in the healthy zones got no ack for up to 7 s.
- **Cause:** The leader and its zone's gateway observed the same lossy links, and confirmed each other. After a resignation the same coordinator became the acting leader.
- **Fix:** That evidence needs a coordinator of another zone as a witness. A coordinator whose gaps no witness shares resigns and does not act. See [the design](../majority-view.md).
- **Test:** `LossyZoneTest`, with packet loss in the simulated network.
- **Cost:** A pause that only the gateways of the leader's zone report is detected up to 20 ms later. The fix needs upgraded coordinators in three zones.
