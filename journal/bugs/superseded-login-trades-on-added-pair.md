# A superseded login trades on a pair that was added after the later login

**Found by:** independent model-run check, review2-1.

**How it showed:** A gateway was cut off from the session registry's owner, the key logged in elsewhere, and a pair was added. The
earlier login's order there was accepted and traded. The later login got no fill.

**Cause:** A login fences only the pairs that exist, and a new pair knows no generation.

**Fix:** A shard forwards nothing to a pair until the registry's confirmed owner knows it, and the shard has applied the registry's outcomes up to
that confirmation (`AddedPairGate`). Those end every login that was superseded before. A confirmation per login was rejected, because every
session's first command on the pair would need the registry.

**Test:** `MissedPairTest.shouldNotSequenceASupersededLoginsCommandOnAnAddedPair` of the simulation.

**Cost:** A gateway that is cut off from the registry refuses orders on an added pair as `PAIR_UNAVAILABLE`, and then disconnects their sessions.
