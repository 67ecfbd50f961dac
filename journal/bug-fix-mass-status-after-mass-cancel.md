# A pipelined mass status lists the orders of the mass cancel before it

- **Found by:** independent model-run check, protocols1-5 B
- **Symptom:** Each order is listed as open, and its cancellation follows. The final state is right, but `TotNumReports` is not.
- **Cause:** `TradingState` starts a list at the previous command's ack, and an ack does not say how many reports follow it.
- **Fix:** None yet. The list would have to wait for a command that the pair answers after its scan.
- **Test:** `ListRequestTest.shouldNotListTheOrdersOfAPrecedingMassCancel`, expected to fail
