# Two WebSocket results named `new_client_order_id`

- **Found by:** independent model-run check, protocols 10.
- **Symptom:** It was the `field` of a rejected `quote_market` order, and held the pair count in the ack of a `mass_cancel`.
- **Cause:** The encoder read every ack's `relatedId` as a new identifier.
- **Fix:** Only a replace has that name. The acks of `mass_cancel` and `list_orders` have `pair_count`, so a checker can still restore the whole outcome.
- **Test:** `ResultFieldsTest`.
