# A replace with an Account of over 128 characters executed

- **Found by:** independent model-run check, small-2
- **Symptom:** The request had an effect, and its report a truncated Account.
- **Cause:** Only `parseNewOrder` checked the length.
- **Fix:** The check of the common fields has it.
- **Test:** `IgnoredFieldsTest.shouldRejectALongAccountInEveryRequest`
