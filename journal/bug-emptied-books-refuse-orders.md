# Emptied books refused every order on a full partition

- **Found by:** independent model-run check, control6-3.
- **Symptom:** After 32 books had been filled and mass cancelled in turn, even the one with 44 MiB of unused records refused orders.
  `status` also said that the session registry refuses orders.
- **Cause:** The [order credits](bug-forwarded-orders-evict-largest-book.md) depended on free pages alone, and a book returns no page.
- **Fix:** Without free pages, a book's unused records determine its credits. The registry has no such limit.
- **Test:** `OrderCreditTest`. The script required all 32 books to accept; its adapted copy requires that of the four large ones.
- **Limits:** The 28 small books still refuse, until a pair migrates or the memory is raised. Eight have no page for orders. In the others,
  over half of the level records stay in use, because each side retains up to 2,048 empty levels. Counting those as unused was rejected:
  a new price cannot reuse them, so each book could add about 0.5 MiB to a full partition.
