# Idle pairs limited a hot pair's order credits

- **Found by:** independent model-run check, control6-5.
- **Symptom:** On an empty partition with 512 MiB and 200 pairs, 6 to 7% of one pair's commands were refused at 3 ms of added commit latency.
- **Cause:** The orders that fit in the free memory were divided equally among the owned pairs.
- **Fix:** At least a quarter of them is divided by each pair's peak demand of the last second (`OrderCreditShare`). The total is unchanged.
- **Test:** `OrderCreditShareTest`.
- **Cost and limits:** The equal part may be half as large as before, and a share grows up to 25 ms after its demand. Pairs get the
  rest in the order in which they become busy. Links of feeds still count as consumers.
