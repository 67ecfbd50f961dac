# The console's rows contradicted its header

- **Found by:** independent model-run check of the console, a smaller fault.
- **Symptom:** Without a gateway, the header said that no pair can trade while every row was a green "open".
- **Cause:** A row used only the pair's own fields.
- **Fix:** A row is "unavailable" if any of the page's problems stops its pair, which also covers unreconciled funds.
- **Test:** `ConsoleAccuracyIT.shouldNotShowAPairAsOpenWhileNoGatewayRuns`.
