# One large market order stops its pair, and its fills never arrive

- **Found by:** independent model-run check, partition-6 and K27.
- **Symptom:** After an order that traded with 2,000,000 orders, every gateway and feed got `CURSOR_NOT_RETAINED`, and no node had
  the memory to regenerate the outcomes.
- **Cause:** The matcher yielded up to 65,536 outcomes per round and the publisher sent 8,192, and the owner trimmed at its count
  limit whether or not it had published. A feed could replay 8/32 of its memory, while a book could reach 11/32. The owner's own
  regeneration did not displace standbys.
- **Fix:** The owner never trims an unpublished outcome, and the pair gets no slice while 65,536 are unpublished. A subscriber
  whose socket is full does not count, so it cannot stop the pair. Feeds replay in 40% of their memory, and name their limit when
  they subscribe; the owner limits the book to 11/32 of it. A regeneration on the owner is charged against standbys.
- **Test:** `LargeCommandTest.shouldPublishEveryOutcomeOfASweepThatExceedsTheRetention`,
  `MemoryLimitTest.shouldLimitABookToWhatItsFeedCanReplay`.
- **Cost:** A sweep runs at the publisher's speed. A feed with less memory than the partitions lowers the largest book.
- **Script:** its copy cancels 200,000 orders instead of 50,000, because the neighbor's book lowers the pair's limit. It also checks that the
  market order traded.
