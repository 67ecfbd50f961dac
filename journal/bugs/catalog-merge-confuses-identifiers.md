# The catalog merge delisted another pair

- **Found by:** independent model-run check, restore4-1. A review of the other fields found the rest.
- **Symptom:** A pair was added and delisted after a backup. After the restore another pair got its identifier. When a gateway returned with
  its old `.catalog`, the new pair was delisted and its orders were cancelled.
- **Cause:** The merge compared numbers that each side assigns independently: the pair identifiers of trading statuses and feed assignments,
  the revisions of pair settings, and the numbers of added journal groups. A merged catalog that had renumbered a pair was also adopted
  unchanged when the newer journal disks returned, which gave that pair's log to another symbol.
- **Fix:** `DivergedPairs` matches pairs by symbol. The later command decides the settings, and gets a revision above both. The log keeps the
  replicas of an added group with a pair. A descendant whose pair identifiers conflict with the log's is merged too.
- **Test:** `LateCatalogCopyTest`.
- **Settings and names:** The merge then still took a pair's settings as a whole, and kept one of two members that were added with one name. It now merges each setting
  (`shouldKeepChangesOfDifferentSettingsOfOnePair`), and gives the other member a new index (`shouldKeepTwoMembersThatWereAddedWithOneName`).
