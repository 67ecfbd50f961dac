# An accepted loss reopened a pair that 0.2.0 had halted

- **Found by:** independent model-run checks, operator5-3 and restore6-3.
- **Symptom:** A pair was halted or delisted under 0.2.0. After the upgrade, a restore of an older backup and `accept-loss`, it
  had the backup's status.
- **Cause:** The leader repeats a status only if the catalog has a higher revision than the pair. A status of 0.2.0 has none, so
  the pair's status overwrote it.
- **Fix:** The leader gives a status in the catalog of 0.2.0 revision 1, and journals it. A new revision could overtake a pending
  `pair resume`.
- **Test:** `RestoredCatalogTest.shouldRepeatALostHaltOfAnEarlierRelease`.
- **Cost:** If 0.2.0 crashed in the milliseconds between a `pair resume` and its catalog entry, and never ran again, the upgrade
  halts the pair again. That state equals a lost halt.
