# A byte order mark in a PEM file, or a UTF-16 secret, gave an unclear error

- **Found by:** a lead of an independent model-run check.
- **Symptom:** The messages did not name the encoding.
- **Cause:** PEM parsers need `-----BEGIN` at the start of a line, and the decoder's exception for the secret was passed on unchanged.
- **Fix:** The mark is ignored, and the error for the secret says that the file is not UTF-8.
- **Test:** `CredentialEncodingTest`.
