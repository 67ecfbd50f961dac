# A superseded login trades on a pair that was added after the later login

**Found by:** independent model-run check, review2-1. It is open.

**How it showed:** A gateway was cut off from the session registry's owner, the key logged in elsewhere, and a pair was added. The
earlier login's order there was accepted and traded. The later login got no fill.

**Cause:** A login fences only the pairs that exist, and a new pair knows no generation.

**Possible fix, untested:** Confirm the generation with the registry before a login's first command on a pair that was added after it.

**Test:** `MissedPairTest.shouldNotSequenceASupersededLoginsCommandOnAnAddedPair` of the simulation, expected to fail.
