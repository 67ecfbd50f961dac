# An added feed could evict a pair's only running feed

- **Found by:** independent model-run check, operator 10.
- **Symptom:** a feed that was added in a new zone took the place of a running one.
- **Cause:** `FeedAssignment` sorted distinct zones first, and then cut the list.
- **Fix:** a pair keeps its feeds unless one is removed or `feed_copy_count` changes. This also covers a feed or zones that the cluster file adds.
- **Tests:** `AddedFeedTest`.
- **Cost:** a pair whose two feeds share a zone gets a third copy when zones are configured.
