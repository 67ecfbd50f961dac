# A drain of many pairs raised a false alarm

- **Found by:** independent model-run check of the console, fault 4.
- **Symptom:** The console briefly said "cannot trade ... Start the stopped partitions". The status had the reasons "no owner yet" and "is taking over", which also fail `status --trading`.
- **Cause:** The source can report a completed handoff before the target reports anything. The status recognized that only if the target had reported the role of a takeover, and the migration was among the newest 50. The simulator shows both gaps with 200 pairs and 20 ms of delay between the targets and the coordinators.
- **Fix:** Each pair's view keeps its last completed handoff. The pair is in its cutover until the target reports that it owns the pair, stops running or is superseded, and for at most 2 s. The pair's row says "moving" instead of "unavailable".
- **Test:** `ManyPairsFailoverTest.shouldReportNoOtherReasonThanTheCutoverDuringADrain`, `ConsoleAccuracyIT.shouldNotShowACutoverAsUnavailable`.
