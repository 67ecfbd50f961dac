-- docs/postgres.md describes these tables. They already exist after a return to schema 2.
CREATE TABLE IF NOT EXISTS beacon.released_ids (
    account_id integer NOT NULL,
    client_order_id bigint NOT NULL,
    pair_id integer NOT NULL,
    sequence bigint NOT NULL,
    PRIMARY KEY (account_id, client_order_id, pair_id)
) WITH (fillfactor = 70);

CREATE TABLE IF NOT EXISTS beacon.sink_heartbeats (
    shard_count integer NOT NULL,
    shard_index integer NOT NULL,
    connection_count integer NOT NULL,
    connection_index integer NOT NULL,
    time timestamptz NOT NULL,
    PRIMARY KEY (shard_count, shard_index, connection_count, connection_index)
);

-- The REST API's user reads them together with the orders.
DO $$
DECLARE
    reader text;
BEGIN
    FOR reader IN
        SELECT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
        FROM pg_class, aclexplode(relacl) WHERE oid = 'beacon.orders'::regclass AND privilege_type = 'SELECT'
    LOOP
        EXECUTE 'GRANT SELECT ON beacon.released_ids, beacon.sink_heartbeats TO ' || reader;
    END LOOP;
END $$;
