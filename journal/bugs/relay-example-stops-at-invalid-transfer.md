# One invalid transfer stopped the example relay for every account

- **Found by:** a model-run review that followed the manual as a venue would.
- **Symptom:** A grant of 392.5919487655 USD on a pair with the unit 0.0001 ended the relay at every start. A grant on a delisted pair would have blocked that pair's recalls in the same way.
- **Cause:** A row's number was also its transfer number. Those must have no gaps, and a pair has no transfer without an effect.
- **Fix:** An invalid row gets a `failure` and its refund, and the transfer numbers skip it.
- **Options:** Checking the units in `request_transfer` needs a second copy of them in the ledger, and does not cover a rejection by the pair.
- **Test:** `FundsIT.verifyInvalidAmounts`.
