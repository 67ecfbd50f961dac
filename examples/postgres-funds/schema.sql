-- A venue's ledger, with an outbox of transfers that FundsRelay.java sends to Beacon. See docs/funds.md.

-- PostgreSQL sorts NaN above every number, so only the upper bound excludes it.
CREATE DOMAIN asset_amount AS numeric CHECK (VALUE >= 0 AND VALUE < 'Infinity');

CREATE TABLE balances (
  account_id integer,
  asset text,
  amount asset_amount NOT NULL,
  PRIMARY KEY (account_id, asset)
);

CREATE TABLE funded_pairs (
  symbol text PRIMARY KEY,
  base_asset text NOT NULL,
  quote_asset text NOT NULL,
  last_transfer_number bigint NOT NULL DEFAULT 0
);

-- moved_base and moved_quote are null until the relay has stored the result. The credited amounts are what a recall has added to the balances.
-- A transfer that the pair cannot apply has a failure, and has moved 0.
CREATE TABLE transfer_outbox (
  symbol text REFERENCES funded_pairs,
  number bigint,
  is_grant boolean NOT NULL,
  account_id integer NOT NULL,
  base asset_amount NOT NULL,
  quote asset_amount NOT NULL,
  moved_base asset_amount,
  moved_quote asset_amount,
  credited_base asset_amount NOT NULL DEFAULT 0,
  credited_quote asset_amount NOT NULL DEFAULT 0,
  failure text,
  PRIMARY KEY (symbol, number),
  CHECK (base + quote > 0)
);
CREATE INDEX ON transfer_outbox (symbol, number) WHERE moved_base IS NULL;
CREATE INDEX ON transfer_outbox (symbol, number) WHERE failure IS NOT NULL;

CREATE PROCEDURE add_to_balances(pair_symbol text, account integer, base_amount numeric, quote_amount numeric)
LANGUAGE sql AS $$
  INSERT INTO balances
  SELECT account, unnest(ARRAY[base_asset, quote_asset]), 0 FROM funded_pairs WHERE symbol = pair_symbol
  ON CONFLICT DO NOTHING;
  UPDATE balances SET amount = amount + CASE asset WHEN base_asset THEN base_amount ELSE quote_amount END
  FROM funded_pairs WHERE symbol = pair_symbol AND account_id = account AND asset IN (base_asset, quote_asset);
$$;

-- A grant is debited in the transaction that numbers it. The lock on the pair's row makes the numbers commit in order.
CREATE FUNCTION request_transfer(pair_symbol text, grants boolean, account integer, base_amount numeric, quote_amount numeric)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  next_number bigint;
BEGIN
  UPDATE funded_pairs SET last_transfer_number = last_transfer_number + 1 WHERE symbol = pair_symbol
  RETURNING last_transfer_number INTO STRICT next_number;
  INSERT INTO transfer_outbox VALUES (pair_symbol, next_number, grants, account, base_amount, quote_amount);
  IF grants THEN
    CALL add_to_balances(pair_symbol, account, -base_amount, -quote_amount);
  END IF;
  RETURN next_number;
END $$;

-- A recall is credited in the transaction that stores its result. A second call has no effect.
-- A recall that was sent again after a restore is credited only with the difference from its earlier result.
CREATE PROCEDURE complete_transfer(pair_symbol text, request_number bigint, base_amount numeric, quote_amount numeric)
LANGUAGE plpgsql AS $$
DECLARE
  transfer transfer_outbox;
BEGIN
  UPDATE transfer_outbox SET moved_base = base_amount, moved_quote = quote_amount
  WHERE symbol = pair_symbol AND number = request_number AND moved_base IS NULL RETURNING * INTO transfer;
  IF FOUND AND NOT transfer.is_grant THEN
    CALL add_to_balances(pair_symbol, transfer.account_id,
                         base_amount - transfer.credited_base, quote_amount - transfer.credited_quote);
    UPDATE transfer_outbox SET credited_base = base_amount, credited_quote = quote_amount
    WHERE symbol = pair_symbol AND number = request_number;
  END IF;
END $$;

-- A grant that has failed is refunded. A second call has no effect.
CREATE PROCEDURE fail_transfer(pair_symbol text, request_number bigint, cause text)
LANGUAGE plpgsql AS $$
DECLARE
  transfer transfer_outbox;
BEGIN
  UPDATE transfer_outbox SET moved_base = 0, moved_quote = 0, failure = cause
  WHERE symbol = pair_symbol AND number = request_number AND moved_base IS NULL RETURNING * INTO transfer;
  IF FOUND AND transfer.is_grant THEN
    CALL add_to_balances(pair_symbol, transfer.account_id, transfer.base, transfer.quote);
  END IF;
END $$;

-- Returns the number under which the pair knows a row. Those numbers have no gaps, so they skip the failed rows.
CREATE FUNCTION get_transfer_number(pair_symbol text, request_number bigint)
RETURNS bigint LANGUAGE sql STABLE AS $$
  SELECT request_number - count(*) FROM transfer_outbox WHERE symbol = pair_symbol AND number < request_number AND failure IS NOT NULL;
$$;

-- After a restore, makes the relay send the transfers after the pair's last applied one again.
CREATE PROCEDURE resend_transfers(pair_symbol text, last_applied_number bigint)
LANGUAGE sql AS $$
  UPDATE transfer_outbox SET moved_base = NULL, moved_quote = NULL
  WHERE symbol = pair_symbol AND number > last_applied_number AND failure IS NULL AND get_transfer_number(symbol, number) > last_applied_number;
$$;
