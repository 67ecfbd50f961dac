# An account stream omits a new pair while the sink is stopped

- **Status:** Open. No fix was attempted.
- **Found by:** a model-run reading of the manual's caveats; reproduced on real processes.
- **Symptom:** The sink is stopped, and an account trades on a pair for the first time. Its stream sends heartbeats, but neither the reports nor an error.
- **Cause:** `AccountStream.refreshPairs` learns an account's pairs only from the sink's table `account_pairs`, and does not check that the table is current. It subscribes from the account's first report
  once the row exists, so the reports are late and not lost.
- **Test:** `ReaderFailuresIT.shouldReportANewPairOrEndTheStreamWhileTheSinkIsStopped` is expected to fail. `RestApiIT.shouldStreamAFirstOrderOnAPairToEveryConnection` is the control.
