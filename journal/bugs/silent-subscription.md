# A subscription stays open and silent while its pair trades

- **Found by:** independent model-run check, clients-9 and K24, and a suspicion about cursors beyond the end.
- **Symptom:** A feed that had never reached a partition sent nothing for 30 s. Other subscribers were silent for up to 4.2 s,
  against the documented 3 s.
- **Cause:** The timeout covered a list of waits that omitted unconfirmed access lists, a pair's only feed and a cursor beyond the
  end. It was checked once a second, and started anew after a stale stream.
- **Fix:** One timer per subscription runs for every cause, starts from the staleness of the stream, and is checked every 200 ms.
- **Test:** `SubscriberSilenceTest`: `shouldDisconnectIfTheFeedHasNeverReachedAPartition`,
  `shouldDisconnectWithinThreeSecondsOfACut`, `shouldDisconnectASubscriberThatIsAheadOfTheStream` and
  `shouldDisconnectDuringLongRegenerationOnTheOnlyFeed`.
