# A closed login's orders traded for 1 s if the first owner after an accepted loss failed

- **Found by:** independent model-run check of [the fix](lost-cursor-delays-cancel-on-disconnect.md).
- **Symptom:** The first owner after `journal accept-loss` was killed as it took over. Orders of a login that had ended 12 s earlier had 340 fills on 20 pairs.
- **Cause:** Only the epoch whose `EPOCH_START` raised the history generation journaled `GATEWAY_LOST` at once, one round trip after that entry. Its successor waited for `gateway_loss_millis`.
- **Fix:** Every takeover does so until a gateway's entry follows the start of the history. Until then, each login on the pair is from the previous history.
  No snapshot stores that condition, so a partition discards a periodic checkpoint that it has frozen while such logins remain, and retries after 2 s.
- **Test:** `TradesAfterAcceptedLossTest.shouldApplyCancelOnDisconnectAtOnceIfTheFirstOwnerOfANewHistoryFails` failed without the fix. `shouldNotEndALoginOfTheNewHistoryAtATakeover` covers the condition's end.
  `CheckpointScheduleTest` covers the discarded checkpoint.
- **A migration's final checkpoint** needs no such check. A takeover queues `GATEWAY_LOST` as it starts, with an empty backlog and no rate limit, so the entry is appended before a migration can seal the epoch.
  The final store starts only after the target has confirmed the handoff, when the seal is committed. A successor that loads that checkpoint therefore replays the entry.
