# A pipelined mass status lists the orders of the mass cancel before it

- **Found by:** independent model-run check, protocols1-5 B
- **Symptom:** Each order is listed as open, and its cancellation follows. The final state is right, but `TotNumReports` is not.
- **Cause:** `TradingState` starts a list at the previous command's ack, and an ack does not say how many reports follow it.
- **Fix:** The session stores the entry sequence of each mass cancel whose reports are pending (`MassCancels`), and a list omits the
  orders below it. Waiting for the reports would have held the session's cancels on other pairs for the length of a scan.
  A crossing order had the same fault, since its ack precedes its fills. There the list waits for the entry's last report.
- **Test:** `ListRequestTest.shouldNotListTheOrdersOfAPrecedingMassCancel`, `shouldListOnlyTheLaterOrderWhileALargeMassCancelIsReported`
  and `shouldListAnIncomingOrderOnlyIfItRests`
