# A repeated unknown JSON field was not a `protocol_error`

- **Found by:** a lead of an independent model-run check.
- **Symptom:** The response was `unknown_field`.
- **Cause:** The parser detected repeats of known fields only.
- **Fix:** `JsonInput` also records a message's unknown names.
- **Test:** `AmbiguousInputTest.shouldTreatARepeatedUnknownFieldAsAProtocolError`.
