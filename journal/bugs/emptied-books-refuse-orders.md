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

## A failed attempt: an empty book returns its pages

A prototype released the pools of orders, level segments and tree nodes, and the order index, whenever a slice ended with no resting order and no open snapshot.
`EmptiedPartitionTest.shouldAcceptAnOrderAfterAllBooksOfAFullPartitionAreEmptied` then passed.

It caused a worse bug. With the default `checkpoint_entry_count` of 30,000, pairs 13 to 15 were filled and emptied in turn, pairs 1 to 5 then took the memory, and the only running
partition was restarted. Pair 13 had no owner there after 20 s. Without the prototype, every pair had one. A replay passes through the book's largest size since its checkpoint, and
other books had that memory now. With a checkpoint every 100 entries the same run passed.

So pages may be given to other books only after a checkpoint of the emptied book is stored, and a takeover must be placed by the peak since the last checkpoint. That is not built.
It would also help only books without a single resting order. The refusal stays, with its expected-to-fail test.
