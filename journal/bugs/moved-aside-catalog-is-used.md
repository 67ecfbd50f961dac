# A directory that was moved aside decided the members' addresses

**Found by:** a model's reading of the code.

**How it showed:** In a unit test, `data/journal-1.old/.catalog` gave journal-0 an address that a restore would have discarded.

**Cause:** `MemberLookup.findNewestCatalog` read every subdirectory, also those that the runbooks create.

**Fix:** It reads only directories that have the name of a member.

**Tests:** `MemberLookupTest.shouldIgnoreADirectoryThatWasMovedAside`.
