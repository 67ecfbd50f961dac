# An accepted loss reopened a pair that 0.2.0 had halted

- **Found by:** independent model-run check, operator5-3.
- **Symptom:** A pair was halted or delisted under 0.2.0. After the upgrade, a restore of an older backup and `accept-loss`, it
  accepted orders.
- **Cause:** The leader repeats a status only if the catalog has a higher revision than the pair. A status of 0.2.0 has none, so
  the pair's `OPEN` overwrote it.
- **Fix:** The leader gives such a status revision 1, in the catalog and the log. A new revision could overtake a pending `pair
  resume`.
- **Test:** `RestoredCatalogTest.shouldRepeatALostHaltOfAnEarlierRelease`.
- **Cost:** If 0.2.0 stopped between a `pair resume` and its catalog entry, the pair is halted again after the upgrade.
