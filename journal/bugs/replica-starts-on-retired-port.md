# A replica that was replaced while stopped first starts on its retired port

- **Status:** Fixed in 834d3097. A starting replica asks the coordinators for the catalog for up to 2.5 s, and uses the newest copy.
- **Found by:** independent model-run check, operator8-2.
- **Symptom:** After a second `member replace` had corrected a port, `cluster start journal-0` with the old directory exited with 1:
  `journal-0 at 127.0.0.1:25000 was removed from the cluster`. That attempt stores the new catalog, so the next start succeeds.
- **Cause:** `MemberLookup.resolveMember` preferred the member's own copy of the catalog whenever that has a local address.
- **Considered, not implemented:** Preferring the machine's newest copy. It has no effect on a replica that is alone on its machine.
  `LiveCatalog` also still loads the own copy, which rejects the new address if the replica has returned to a former one.
- **Test:** `MemberLookupTest.shouldUseTheNewestAddressOfAReplicaThatWasReplacedWhileStopped`.
