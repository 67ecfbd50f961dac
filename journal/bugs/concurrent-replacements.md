# Two concurrent `member replace` commands could leave one copy of the journal

- **Found by:** the retest of K13, from reading `AdminService.isFullyReady`; confirmed by a test with simulated coordinators.
- **Symptom:** a second replacement in a group was accepted while the first was not yet committed.
- **Cause:** the check took the peers from the appended catalog, but their readiness from the committed one, by index. The replaced process counted as its successor.
- **Fix:** a peer counts only if the view's member has its address.
- **Tests:** `ReplacedProcessTest.shouldNotCountWhileItsReplacementIsBeingCommitted`. The simulator's `ReplicaReplacements` covers a second
  replacement after the commit.
