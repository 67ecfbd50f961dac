# `/v1/order` answered with an earlier order of a reused `clientOrderId`

- **Found by:** independent model-run list of promises, client contradiction 7, and an independent model-run check of the clients.
- **Symptom:** A maker cancelled its order 7 without a fill, and the API reported order 7 as filled. That was an earlier order with the same identifier.
- **Cause:** The sink deletes a requote's row, and a replace renames a row. The API took the newest remaining row with the identifier.
- **Fix:** PostgreSQL schema 3 has the table `released_ids`. For an identifier that a stored order has, it records the last requote or replace that gave it up, and the API
  answers 404 for any older row. The migration lets each reader of `orders` read the new table.
- **Options:** Keeping such requotes would store every quote of a maker that reuses its identifiers. A flag in `orders` would make each batch scan all earlier orders with the identifier.
- **Cost:** One index lookup for each distinct identifier of a batch's requotes and renames: 5 to 8 µs with 2 million orders, in two runs on a loaded machine.
  The sink of 0.4.0 refuses schema 3. Requotes from before the migration are unknown.
- **Test:** `RestApiIT.shouldFindACancelledOrderUnlessItWasARequote`, and `PostgresSinkIT` for the migration.
