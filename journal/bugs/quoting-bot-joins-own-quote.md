# The example bot joined its own cancelled quote

- **Found by:** independent model-run check, user 5.
- **Symptom:** 27 of 31 new bids had a stale price after the other accounts' bid had fallen.
- **Cause:** The bot read the book directly after its cancel, which the book had not yet received.
- **Fix:** It cancels each of its orders, and waits until the book has the sequence of the last cancel or fill.
- **Options:** A mass cancel of no orders causes no update, so the book might never reach its sequence.
- **Test:** `quote.test.js`.
