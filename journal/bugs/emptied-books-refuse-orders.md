# Emptied books refused every order on a full partition

- **Found by:** independent model-run checks, control6-3 and core6-1.
- **Symptom:** After 32 books had been filled and mass cancelled in turn, even the one with 44 MiB of unused records refused orders.
  `status` also said that the session registry refuses orders. A takeover that filled 97% of a partition had the same effect.
- **Cause:** The [order credits](forwarded-orders-evict-largest-book.md) depended on free pages alone, and a book returns no page.
  The reserve also required unused level records, but each side retains up to 2,048 empty levels.
- **Fix:** Without free pages, a book's unused records determine its credits. The reserve requires only unused order records.
  The registry has no credit limit.
- **Test:** `OrderCreditTest`. The first script also required orders on books without pages; its adapted copy omits those.
- **Limits:** With under 1/32 free, a book that lacks records of any kind refuses until a pair migrates or the memory is raised.
  Empty levels can use up a small book's level records. Both are the documented refusal of a full partition, and
  `shouldAcceptAnOrderOnABookWithoutPagesOnceThePolicyHasMovedAPair` shows that the policy ends it if another partition has room.
