# Recalls made a full partition drop a pair

- **Found by:** independent model-run check, stress 3.
- **Symptom:** After about 2,300 recalls on each of 40 full pairs, both partitions dropped their largest pair.
- **Cause:** A recall passed a full book as a list does, but each of an issuer's first 4,096 transfers allocates a record.
- **Fix:** Orders leave room for one issuer's records on each pair that has had a transfer. If further issuers use up the reserve, `PageAccounting` assigns what is left
  in whole growth steps, smallest pair first, and a pair without one [refuses](grants-exceed-pair-limit.md) the recalls that add a record. A number above 4,096 adds none, and always passes.
- **Test:** `FundsMemoryTest.shouldKeepEveryPairWhenAnIssuerRecallsOnAFullPartition` and `shouldAcceptEveryRecallOfOneIssuerAfterOrdersHaveFilledThePartition`.
- **Cost:** Books lose up to 304 KiB per funded pair, and at most a quarter of their share. Without that cap, 10,000 funded pairs would reserve 2.9 GiB.
