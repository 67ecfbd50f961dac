-- docs/postgres.md describes these tables.
CREATE TABLE beacon.pairs (
    pair_id integer PRIMARY KEY,
    symbol text NOT NULL,
    tick_size numeric NOT NULL,
    lot_size numeric NOT NULL,
    last_sequence bigint NOT NULL DEFAULT 0,
    last_timestamp_nanos bigint NOT NULL DEFAULT 0,
    funds_check boolean NOT NULL DEFAULT false,
    maker_fee_ppm integer NOT NULL DEFAULT 0,
    taker_fee_ppm integer NOT NULL DEFAULT 0
);

CREATE TABLE beacon.trades (
    pair_id integer NOT NULL,
    sequence bigint NOT NULL,
    time timestamptz NOT NULL,
    timestamp_nanos bigint NOT NULL,
    price numeric NOT NULL,
    quantity numeric NOT NULL,
    taker_side text NOT NULL,
    maker_account_id integer NOT NULL,
    maker_order_id bigint NOT NULL,
    maker_client_order_id bigint NOT NULL,
    maker_fee numeric NOT NULL,
    taker_account_id integer NOT NULL,
    taker_order_id bigint NOT NULL,
    taker_client_order_id bigint NOT NULL,
    taker_fee numeric NOT NULL,
    PRIMARY KEY (pair_id, sequence)
);
CREATE INDEX ON beacon.trades (pair_id, time);
CREATE INDEX ON beacon.trades (maker_account_id, time);
CREATE INDEX ON beacon.trades (taker_account_id, time);

CREATE VIEW beacon.fills AS
SELECT pair_id, sequence, sequence AS trade_sequence, time, timestamp_nanos, maker_account_id AS account_id,
    maker_order_id AS order_id, maker_client_order_id AS client_order_id,
    CASE taker_side WHEN 'BUY' THEN 'SELL' ELSE 'BUY' END AS side, 'MAKER' AS liquidity, price, quantity, maker_fee AS fee
FROM beacon.trades
UNION ALL
SELECT pair_id, sequence + 1, sequence, time, timestamp_nanos, taker_account_id, taker_order_id, taker_client_order_id,
    taker_side, 'TAKER', price, quantity, taker_fee
FROM beacon.trades;

CREATE TABLE beacon.orders (
    pair_id integer NOT NULL,
    order_id bigint NOT NULL,
    account_id integer NOT NULL,
    client_order_id bigint NOT NULL,
    side text NOT NULL,
    order_type text NOT NULL,
    price numeric,
    quantity numeric NOT NULL,
    filled_quantity numeric NOT NULL,
    status text NOT NULL,
    cancel_reason text,
    created_time timestamptz NOT NULL,
    updated_time timestamptz NOT NULL,
    sequence bigint NOT NULL,
    PRIMARY KEY (pair_id, order_id)
) WITH (fillfactor = 80);
CREATE INDEX ON beacon.orders (account_id, client_order_id);
CREATE INDEX ON beacon.orders (account_id) WHERE status = 'OPEN';

CREATE TABLE beacon.transfers (
    pair_id integer NOT NULL,
    issuer_account_id integer NOT NULL,
    transfer_number bigint NOT NULL,
    sequence bigint NOT NULL,
    time timestamptz NOT NULL,
    type text NOT NULL,
    account_id integer NOT NULL,
    base numeric NOT NULL,
    quote numeric NOT NULL,
    PRIMARY KEY (pair_id, issuer_account_id, transfer_number)
);
CREATE INDEX ON beacon.transfers (account_id, time);

CREATE FUNCTION beacon.convert_to_time(timestamp_nanos bigint) RETURNS timestamptz LANGUAGE sql STABLE
AS $$ SELECT timestamptz 'epoch' + timestamp_nanos / 1000 * interval '1 microsecond' $$;
