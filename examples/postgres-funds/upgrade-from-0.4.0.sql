-- Gives a ledger of release 0.4.0 the columns of release 0.5.0. Stop the relay first.
-- Afterwards, run upgrade-from-0.5.0.sql, and then schema.sql from the procedure complete_transfer to its end.
BEGIN;
CREATE DOMAIN asset_amount AS numeric CHECK (VALUE >= 0 AND VALUE < 'Infinity');
ALTER TABLE balances ALTER amount TYPE asset_amount;
ALTER TABLE transfer_outbox
  ALTER base TYPE asset_amount,
  ALTER quote TYPE asset_amount,
  ALTER moved_base TYPE asset_amount,
  ALTER moved_quote TYPE asset_amount,
  ADD credited_base asset_amount NOT NULL DEFAULT 0,
  ADD credited_quote asset_amount NOT NULL DEFAULT 0;
UPDATE transfer_outbox SET credited_base = moved_base, credited_quote = moved_quote WHERE NOT is_grant AND moved_base IS NOT NULL;
DROP PROCEDURE complete_transfer;
COMMIT;
