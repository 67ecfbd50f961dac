# The sink deleted an account's sixth to tenth cancelled order

- **Found by:** independent model-run check, queries 9.
- **Symptom:** An account cancelled 10 orders with another key, and only 5 had rows.
- **Cause:** Such a cancel yields an ack and a `CANCELLED`, and both counted as an order that had ended.
- **Fix:** The sink ignores that `CANCELLED`.
- **Test:** `RequoteCountTest`.
