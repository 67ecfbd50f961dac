# `bench` passed a run that had not injected its faults

- **Found by:** a model's [runs of `crash`](../suspicions-runtime-and-storage.md) on a loaded machine.
- **Symptom:** The load ended after 48 of 81 faults. `bench` printed `PASSED` and exited with 0.
- **Cause:** The verdict used only the history. A step that the end of the load interrupted, or whose victim was not found, was a warning.
- **Fix:** The report has `skipped_fault_count`, the scheduled faults minus the injected ones. It fails the exit code, the text, the HTML page
  and `run_scenarios.py`. `--no-migration` does not schedule the faults that wait for a migration's phase.
- **Test:** `ReportBuilderTest.shouldFailARunThatSkippedAFault` and `CrashIT.shouldFailWhenTheLoadEndsBeforeAFault`.
- **Cost:** `crash` fails on a machine that is too slow for it, unless a copy sets `max_extension_seconds`. `FixIT`'s scenario sets it.
- **Limit:** A failed operator event is still a warning.
