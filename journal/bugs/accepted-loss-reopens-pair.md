# `accept-loss` reopened a halted or delisted pair

- **Found by:** a lead of an independent model-run check, reproduced in the simulator.
- **Symptom:** A pair whose `TRADING_STATUS` entry was lost accepted orders, although the catalog had its status.
- **Cause:** The catalog's status had no revision, so it could not be ordered against the log's, and the leader overwrote it.
- **Fix:** The catalog stores the revision. A new owner journals a status with a higher one before it admits a command, and the leader
  sends it to a running owner.
- **Test:** `ConfirmedRestrictionTest.shouldKeepTradingStatusAfterAcceptedLoss`.
- **Limit:** a lost `pair resume` is not repeated, so that pair stays halted. A status from 0.2.0 has no revision.
