# Two takeovers counted on the same memory

- **Status:** Fixed.
- **Found by:** independent model-run check, as a lead of core5.
- **Symptom:** Two full books were ordered onto a partition with room for one. It dropped one, and that pair was quarantined.
- **Cause:** A partition reports only what a takeover has loaded so far, and the plan charged nothing more for a copy in `TAKING_OVER`.
  The plan also promoted a standby whose memory it had just given to another pair's takeover.
- **Fix:** `PlacementInputs` subtracts what each takeover has yet to load. `PlannedPartition` rules out a standby that an arriving pair displaces.
- **Tests:** `MemoryPlacementTest.shouldCountTheMemoryOfATakeoverThatIsStillLoading` and
  `shouldNotPromoteAStandbyWhoseMemoryAnotherTakeoverNeeds`. `ScriptedPartition` had reported a takeover's full size at once, which hid the first cause.
  The random fault run that showed the symptom was not repeated.
