# `bench` preloaded more orders than one account may have

- **Found by:** model-run measurements of `weak-source` and `weak-source-saturated`, of which 2 of 30 failed.
- **Symptom:** the preload ended with `ACCOUNT_ORDER_LIMIT`.
- **Cause:** a pair's preload was divided like its rate, and the seed selects the pair's sessions. The most active of 200 sessions got over
  1,000,000 of the 2,100,000 orders with 41 of the seeds 1 to 1,000, such as 33. With other seeds, the flow's extra tenth could reach the limit.
- **Fix:** `LoadPlan` moves an account's orders above 90% of `max_account_order_count` to the pair's other accounts. The rates, the book's
  size and the scenarios are unchanged. A preload that exceeds the sum of its accounts' limits still fails.
- **Tests:** `ScenarioTest.shouldKeepPreloadAndFlowBelowTheAccountOrderLimitWithAnySeed` and `shouldMoveOnlyAnAccountsExcessPreloadToOtherAccounts`.
