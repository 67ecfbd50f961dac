# A fillable fill-or-kill order was cancelled

**Found by:** known issue K6; reproduced by the independent model-run check, leads-8.

**How it showed:** A two-lot order was `UNFILLED` when 50,000 cancelled orders lay between its two makers.

**Cause:** The sum ended after 4,096 orders while a scan was queued, or for a large account. Likewise, an order at an order limit
ran scans for only 1,024 steps, so cancelled orders could get it rejected.

**Fix:** Rules version 3 has neither limit. Both remain resumable.

**Tests:** `ScanIndependenceTest.shouldFillOrderBehindCancelledOrders` and `shouldNotCountCancelledOrdersTowardLimits`. The three
tests of `CommandCostTest` that assert these limits now name rules version 2, with the same budgets.

**Cost:** An order that fails only because of 200,000 own orders takes 20 to 215 ms (`FillOrKillBenchmark`, on a loaded machine);
version 2 took up to 0.7 ms. One that only cancelled orders could fill visits every order within its limit. An order at an order
limit completes the queued scans, lists included, until one frees an order.

**Open:** Such an order leaves the book unchanged, so an account can repeat it and keep delaying its pair.
`LargeCommandTest.shouldRespondWithinBoundToAnOrderBehindARepeatedFillOrKillOrder` is expected to fail. It uses 20,000 own orders on a
slowed partition; the case of cancelled orders has no test.

**Attempts:** `CommandCostTest.shouldKillLargeAccountsOrderWithinTheWorkBudget` is expected to fail for the same reason. The result depends on
the account's own quantity within the order's limit. That sum is either computed by a visit or maintained by price, and
[each variant was built](../bounded-commands.md) before this fix.

| Variant | Result |
|---|---|
| A tree of own levels for each large account | Every command took 888 ns instead of 235 |
| That tree, built by the first check that needs it | That check took 60 to 200 ms |
| A limit of 4,096 visited orders | The wrong result above |
