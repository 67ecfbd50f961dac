# A cursor without a timestamp continued in the wrong history after two restores

- **Found by:** an independent model-run check of 0.4.0. It was listed as a case that Beacon cannot detect.
- **Symptom:** An older backup was restored and used, and then a newer one. A cursor of the history in between was accepted if it had no timestamp and was below the newer backup's end.
- **Cause:** A restore made only the sequences after the backup's end ambiguous. No node can know that no older backup was continued meanwhile.
- **Fix:** A restore makes every sequence ambiguous, as an accepted loss does. The cursor still equals a valid one, so both are refused.
- **Test:** `MarketDataLossTest.shouldNeedAnIdentifierAfterARestore`, whose earlier form required the acceptance.
- **Cost:** A client without timestamps is refused at its first reconnect after a restore too. It was already refused at each later one. `export book --sequence` needs `--time` for every sequence then.
