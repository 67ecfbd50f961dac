description: >-
  Commands that visit a million orders each, during migrations of their pair: a fill-or-kill check that fails, a sweep
  and a mass cancel. They should delay neither the other pairs of the partition nor the end of the migration.

cluster:
  partitions: 2
  spares: 3
  gateways: 2
  pairs:
    - {count: 3, partition: 0, max_account_order_count: 3000000}
    - {count: 3, partition: 0}
    - {count: 2, partition: 1}

duration_seconds: 18
warmup_seconds: 4

sessions:
  - {name: maker, count: 1, pairs: 1-3, pairs_per_session: 3, weight: 1000}
  - {name: taker-1, count: 1, pairs: 1, pairs_per_session: 1}
  - {name: taker-2, count: 1, pairs: 2, pairs_per_session: 1}
  - {name: others, count: 40, pairs: 4-8, pairs_per_session: 2}

flows:
  - {pairs: all, per_second: 3000}
  # No aggressive orders, whose self-trade prevention would cancel the maker's book early.
  - {pairs: 1-3, per_second: 3000, hold_book_size: false, mix: {limit: 45, cancel: 42, replace: 13}}

preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: 1-3, order_count: 2100000}

# These surges mark the populations. They stay below the policy's threshold.
surges:
  - {pairs: 1-3, at_seconds: 1, per_second: 6000}

events:
  - {at_seconds: 2, action: migrate, pairs: 1}
  - {at_seconds: 2, action: fill_or_kill_buy, pairs: 1, group: taker-1, quantity: 1000000000000, count: 10, interval_seconds: 0.2}
  - {at_seconds: 7, action: migrate, pairs: 2}
  - {at_seconds: 7.03, action: market_buy, pairs: 2, group: taker-2, quantity: 1000000000000}
  - {at_seconds: 12, action: migrate, pairs: 3}
  - {at_seconds: 11.95, action: mass_cancel, pairs: 3, group: maker}
