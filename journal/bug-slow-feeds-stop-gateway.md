# A gateway never catches up while the feeds are slower than the outcome retention

- **Status:** Open; no fix was attempted.
- **Found by:** the project's own notes, K4.
- **Symptom:** A gateway has missed outcomes of a busy pair, while the feeds are delayed by more than `outcome_retention_millis` (250
  ms). Its sessions get no result on that pair while the delay lasts.
- **Cause:** When the gateway has read to the feed's end, the owner has dropped the next outcomes, and rejects the subscription again.
  The owner regenerates outcomes only if no feed answers.
- **Test:** `SlowLinkTest.shouldCatchUpWhileTheFeedIsSlowerThanTheRetention`, expected to fail. A command waits for over 7 s, against 3
  ms with a fast feed.
- **Also seen:** Seed 51013419 at commit 5f0d6af. Each recovery from the slow feed, and then from the owner, took 750 ms against a
  retention of 20 ms or 128 outcomes.
