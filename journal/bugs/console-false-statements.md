# False statements of the console

| Statement | Cause | Change |
|---|---|---|
| No outage, after a restart without a journal quorum | Only a pair with a known former owner counted | A pair counts unless it is new and its group has a quorum |
| A resumed pair is still halted, and another is never named | One record covered all overlapping pairs | A record holds the pairs that stopped and continued together |
| A failed partition and an operator's move are missing; 50 migrations instead of 1,500 | Bounded lists of per-pair records | The coordinator groups takeovers, counts migrations, and keeps a few of each trigger |
| "Cannot trade" during a drain | A handoff's target reports the role of a takeover | An active migration between running partitions is a cutover |
| Idle pairs are the hottest | A rank changed only above 100 commands/s | The threshold is deleted |
| "No coordinator answers" on a slow link, or without pairs | 1.1 MB per poll; an exception in the page | gzip on the admin server's own thread; the page handles an empty list |

A second click on Abort reached the next migration, because the list moved under the pointer. Shown migrations now keep their positions while the
pointer or the focus is there, and the second click of a double click is ignored.

`ConsoleIT` and `OverviewTest` have cases that failed before the change. Compression only hides the poll's size: the coordinator still builds a row for
each pair.
