# `pair add` chose a journal group that had never started

**Found by:** a model's reading of the code.

**How it showed:** In a unit test, the pair went to the added group, and a pair cannot change its group.

**Cause:** The default was the group with the fewest pairs.

**Fix:** The default is chosen among the groups that have a quorum.

**Tests:** `MembershipTest.shouldNotChooseAJournalGroupThatHasNotStartedForANewPair`.
