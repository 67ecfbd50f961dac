-- docs/postgres.md describes these tables.
CREATE TABLE beacon.account_pairs (
    account_id integer NOT NULL,
    pair_id integer NOT NULL,
    start_sequence bigint NOT NULL,
    start_timestamp_nanos bigint NOT NULL,
    base numeric NOT NULL,
    quote numeric NOT NULL,
    PRIMARY KEY (account_id, pair_id)
) WITH (fillfactor = 70);

CREATE TABLE beacon.candles (
    pair_id integer NOT NULL,
    duration interval NOT NULL,
    start_time timestamptz NOT NULL,
    first_sequence bigint NOT NULL,
    last_sequence bigint NOT NULL,
    open numeric NOT NULL,
    high numeric NOT NULL,
    low numeric NOT NULL,
    close numeric NOT NULL,
    volume numeric NOT NULL,
    PRIMARY KEY (pair_id, duration, start_time)
) WITH (fillfactor = 80);

DROP INDEX beacon.orders_account_id_idx;
CREATE INDEX ON beacon.orders (account_id, created_time) WHERE status = 'OPEN';

INSERT INTO beacon.account_pairs
SELECT account_id, pair_id, 0, 0, sum(base), sum(quote)
FROM (
    SELECT account_id, pair_id, 0 AS base, 0 AS quote FROM beacon.orders
    UNION ALL
    SELECT account_id, pair_id, base, quote FROM beacon.transfers WHERE type = 'GRANT'
    UNION ALL
    SELECT account_id, pair_id, -base, -quote FROM beacon.transfers WHERE type = 'RECALL'
    UNION ALL
    SELECT 0, pair_id, CASE side WHEN 'BUY' THEN fee ELSE 0 END, CASE side WHEN 'BUY' THEN 0 ELSE fee END FROM beacon.fills WHERE fee <> 0
    UNION ALL
    -- A trade moved funds exactly if it follows the pair's first transfer.
    SELECT account_id, pair_id, CASE side WHEN 'BUY' THEN quantity - fee ELSE -quantity END,
        CASE side WHEN 'BUY' THEN -price * quantity ELSE price * quantity - fee END
    FROM beacon.fills
    JOIN (SELECT pair_id, min(sequence) AS first_sequence FROM beacon.transfers GROUP BY 1) first_transfers USING (pair_id)
    WHERE sequence > first_sequence
) changes
GROUP BY 1, 2;

INSERT INTO beacon.candles
SELECT pair_id, duration, date_bin(duration, time, 'epoch'), min(sequence), max(sequence),
    (min(ARRAY[sequence, price]))[2], max(price), min(price), (max(ARRAY[sequence, price]))[2], sum(quantity)
FROM beacon.trades, unnest('{1 minute, 1 hour}'::interval[]) duration
GROUP BY 1, 2, 3;
