# New keys made a full partition drop a pair

- **Found by:** a recorded known issue, K4.
- **Symptom:** After orders had filled a partition, the cancels of 2,000 further keys made it drop its largest pair.
- **Cause:** A key's first command adds a session to the pair, and no cancel was ever refused.
- **Fix:** A pair [without a free growth step](recalls-evict-largest-book.md) has its gateways refuse the first command of a key for which the registry has not recorded the
  pair. Such a key has no order there. One threshold for all pairs was rejected: equal pairs add their pages in the same round, so it would have to refuse with up to 48 KiB per pair still free.
- **Test:** `FullPartitionTest.shouldKeepEveryPairWhenManyNewKeysUseThem`, and `CommandPermissionTest` for the gateway.
- **Cost:** With under 1/64 free, a new key cannot cancel the orders of its account's other keys. Those keys and an operator can.
- **Open:** A first login grows the session registry, and a fence or a deadline grows a pair. A gateway cannot tell a first login from another, and refusing all would
  lock out the keys that could cancel. Only the registry's matcher can tell, so a refusal needs a new matching rule. `RegistryGrowthTest` shows it.
