# A gateway never caught up while the feeds were slower than the outcome retention

- **Status:** Fixed.
- **Found by:** the project's own notes, K4; simulation seed 51013419 at 5f0d6af.
- **Symptom:** A gateway had missed outcomes of a busy pair, while the feeds were delayed by more than `outcome_retention_millis` (250
  ms). Its sessions got no result on that pair while the delay lasted.
- **Cause:** When the gateway had read up to the owner's first retained outcome, the owner had dropped the next ones, and rejected the
  subscription again. With a paused feed, each repetition also waited for the feeds' timeouts before it asked for a regeneration.
- **Fix:** The retention time does not apply while a connected gateway recovers. A repeated recovery asks for regeneration at once.
  The limit on the count must stay, so the gap can still grow. Unless each read after 3 s halves it, the gateway skips it and disconnects the pair's
  sessions. A resume reads a fixed range, and therefore ends with a feed of any speed.
  A gap in the session registry ends all sessions of the shard, because it may hide a later login of any key
  (`RouteChangeTest.shouldEndASupersededLoginWhenTheRegistrysOutcomesAreSkipped`).
- **Failed attempt:** Requiring only a smaller gap bounded nothing. In 1 of 6,000 seeds it shrank by a seventh per read, for over 7 s.
- **Tests:** `SlowLinkTest.shouldCatchUpWhileTheFeedIsSlowerThanTheRetention` and `shouldTradeWhileTheFeedTrailsByMoreThanTheRetainedOutcomeCount`.
- **Cost:** During a recovery the owner retains up to `max_retained_outcome_count` outcomes. A skipped gap applies cancel-on-disconnect.
