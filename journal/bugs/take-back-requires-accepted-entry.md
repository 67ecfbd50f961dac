# A take-back required an entry whose loss had been accepted

- **Found by:** a model-run review of the check for exchanged disks, then reproduced in the simulator.
- **Symptom:** After `accept-loss`, the source of an unconfirmed handoff did not take its pair back.
- **Cause:** A partition kept the required entry of its last takeover order. A take-back has no order, so it compared the disks with that lost entry.
- **Fix:** The leader sends the group's current entry periodically, and an acceptance resets it.
- **Test:** `RevisionOrderTest.shouldTakePairBackAfterTheLossOfARequiredEntryIsAccepted`.
