# With more surges than spares, the later ones move late

- **Status:** open.
- **Found by:** a model's review of the tests that were loosened before 0.2.0 (restored-tests.md).
- **Symptom:** five pairs surge within 0.5 s beside two spares. They move after 177, 177, 355 and 4,965 ms, and one never does.
- **Cause:** a pair moves only to a partition with a lower cost, and keeps a spare for at least 5 s.
- **Failed attempt:** without the minimum stay, the times are 177, 177, 355 and 845 ms, so the test still fails. `SurgePatternTest` then
  fails too, with two reversed moves.
- **Why no rule suffices:** two surges fill the spares. Of the other three, two share a partition, so one move puts each of the five on
  its own partition, which the test observes after 1 s. Moving the other two within 250 ms could only swap surges or put two together.
  More spares are the remedy.
- **Test:** `AutomaticMigrationTest.shouldMoveEachOfFiveSurgesWithin250Milliseconds` is expected to fail.
