# One replica counted as a quorum

- **Found by:** independent model-run checks, admin-1 and restore-1.
- **Symptom:** after `member replace journal-1` to the former address of journal-0, orders were accepted with one of three replicas running.
  The loss of that disk left 2 of 12 accepted orders.
- **Cause:** the nodes' catalogs listed one address for two replicas, and a link proved only the secret and the address. A writer opened two
  links to one process, and counted both acknowledgements.
- **Fix:** a member's internal and checkpoint `Address` includes its name, and `LinkHandshake` opens a link only if both ends name the same
  member. That covers writers, readers, recovery, checkpoints, gateways, feeds and tools. `SimulatedNetwork` applies the same rule. The cluster
  file's override of the stored address is a separate bug.
- **Tests:** `ReplicaMoveTest.shouldNotCountAReplicaTwiceIfACatalogListsItsAddressTwice`, `TransportSecurityTest.shouldRefuseAnotherMemberAtTheAddress`.
- **Cost:** 24 more bytes from each end of a handshake.
