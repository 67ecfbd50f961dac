-- Gives a ledger of release 0.5.0 the columns of schema.sql. Stop the relay first.
-- Afterwards, run schema.sql from the procedure fail_transfer to its end.
BEGIN;
ALTER TABLE transfer_outbox ADD failure text;
CREATE INDEX ON transfer_outbox (symbol, number) WHERE failure IS NOT NULL;
DROP PROCEDURE IF EXISTS resend_transfers;
COMMIT;
