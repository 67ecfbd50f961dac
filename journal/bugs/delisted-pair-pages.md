# A delisted pair fired `BeaconPairUnavailable`

- **Found by:** independent model-run check, as a lead.
- **Symptom:** During a quorum loss the alert also paged for a delisted pair, which never accepts orders.
- **Cause:** The rule used only `beacon_pair_available`, which says whether an owner can commit.
- **Fix:** The rule omits pairs whose `beacon_pair_info` has `trading_status="DELISTED"`.
- **Test:** Its case in `deploy/prometheus/alerts-test.yml`.
- **Limit:** A leader that has never heard the pair's owner reports `UNKNOWN`, and the alert then fires.
