-- A venue's ledger, with an outbox of transfers that FundsRelay.java sends to Beacon. See docs/funds.md.
CREATE TABLE balances (
  account_id integer,
  asset text,
  amount numeric NOT NULL CHECK (amount >= 0),
  PRIMARY KEY (account_id, asset)
);

CREATE TABLE funded_pairs (
  symbol text PRIMARY KEY,
  base_asset text NOT NULL,
  quote_asset text NOT NULL,
  last_transfer_number bigint NOT NULL DEFAULT 0
);

-- moved_base and moved_quote are null until the relay has stored the result.
CREATE TABLE transfer_outbox (
  symbol text REFERENCES funded_pairs,
  number bigint,
  is_grant boolean NOT NULL,
  account_id integer NOT NULL,
  base numeric NOT NULL CHECK (base >= 0),
  quote numeric NOT NULL CHECK (quote >= 0),
  moved_base numeric,
  moved_quote numeric,
  PRIMARY KEY (symbol, number),
  CHECK (base + quote > 0)
);
CREATE INDEX ON transfer_outbox (symbol, number) WHERE moved_base IS NULL;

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
CREATE PROCEDURE complete_transfer(pair_symbol text, transfer_number bigint, base_amount numeric, quote_amount numeric)
LANGUAGE plpgsql AS $$
DECLARE
  transfer transfer_outbox;
BEGIN
  UPDATE transfer_outbox SET moved_base = base_amount, moved_quote = quote_amount
  WHERE symbol = pair_symbol AND number = transfer_number AND moved_base IS NULL RETURNING * INTO transfer;
  IF FOUND AND NOT transfer.is_grant THEN
    CALL add_to_balances(pair_symbol, transfer.account_id, base_amount, quote_amount);
  END IF;
END $$;
