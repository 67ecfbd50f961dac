# A restored registry repeats generations

**Found by:** an independent model-run check with two journal groups.

**How it showed:** Group 0 lost its last entries, and the loss was accepted. A key whose first login was lost got generation 1 again, and no cursor for its open order in group 1.
Its cancel was dropped as a duplicate, and the resume answered it with the old order's ack. A key with 20 lost logins got `SUPERSEDED`.

**Cause:** The registry counted on from its restored state, while the other group's pairs kept the lost generations.

**Fix:** A login names the number of restores since its key was created. The registry skips 2^19 generations for each that the session has not seen. The login then follows no
generation of its client, so it fences every pair. A fixed minimum for each restore would need no state, but fails for a key that is already above it.

Feature level 1 cannot write that field. There, each login of a key from before a restore fences every pair. A repeated generation then fails the login, and gives no wrong answer.

**Test:** `UsedPairsTest.shouldNotRepeatTheGenerationsThatTheRegistryHasLost`.

**Limit:** A generation still repeats after more than 524,288 lost logins of one key, or more than 127 restores in its lifetime. A resume whose client held the preceding generation then fenced only its own pairs,
so a command on another was dropped as a duplicate. Now every login of such a key fences every pair, until one has completed in the present history, and a repeated generation fails the login
(`ManyRestoresTest.shouldAcceptNoLoginWithTheGenerationOfALostOne`). The key's logins then fail once for each lost one.
