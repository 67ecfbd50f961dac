# Whole-cluster simulation

## Problem

Each role had been tested against scripted peers, and the roles had never run together under faults. 100,000 seeds had to
fit in about 10 minutes on 24 cores, which is 144 ms of CPU per seed.

## Choices

| Question | Options | Choice |
|---|---|---|
| How to know that an entry is durable | Count acknowledgements; parse the log format; search the synced bytes for entries seen in appends | The search. Counting trusts the replica, so it misses an ack before the sync, and a parser breaks with each format change. |
| Which faults a seed uses | All kinds; a random subset | A subset of 0 to 60% of the kinds, so that some seeds repeat one kind and others migrate undisturbed |
| Seed length | Few long seeds; many short ones | 0.5 to 5 s of faults and a few hundred commands. Buffers of 4 to 64 records reach the limits that volume would. A seed costs about 60 ms of CPU. |
| Liveness timeout | 30 s; below the client's 10 s progress timeout | 9 s. A reconnect would otherwise hide a stalled gateway. |
| Regression tests | Keep the seed; script the situation | Script it. Any change to a node's timing gives a seed another run: seed 9998 passed after the next journal commit. |

## Defects found

No seed broke a safety check. Every defect was one of liveness or recovery time. The seeds are those of the commit before
each fix. Each test in `RegressionTest` was also run with its fix removed, and failed.

| Seed | Defect | Fix | Test |
|---|---|---|---|
| 450 | A target catches up through one replica, so the source cut over to a target that could not commit. The pair stalled until the handoff timeout. | The target withholds its state hash until it reaches two replicas. | `shouldNotCutOverToTargetThatReachesOneReplica` |
| 450, 1336, 4142 | The first fix counted open links, and failed: an idle link to a replica that lost power is half-open until the handoff's append. | A round trip on each writer link in `prepare` | `shouldReconnectHalfOpenJournalLinksOfTargetBeforeCutover` |
| Scripted: 2 of 105 phase faults | An idle owner that is cut off gets no command, so no commit stalls. It kept its pairs until the transport's 3 s timeout, or for as long as it reached the coordinators. Seeds miss this, because they require progress only after the faults stop. | `JournalProbe` reports the journal's silence as a commit stall. | `shouldReplaceIdleOwnerThatReachesOnlyCoordinators` |
| 12663 | A new gateway subscribed at the newest outcome, and the owner trimmed before its first answer. The gateway then asked the feed for cursor -1 forever, and never had a route to that pair. | Such a subscription is repeated. | `shouldSubscribeAgainWhenNewestCursorIsNotRetained` |
| 504, 1472 | One slice of a feed's regeneration overflowed its write queue. The dropped blocks were regenerated again: 184 replays for one subscriber. | A slice fits in half the queue. | `shouldRegenerateStreamOnceWithSmallWriteQueue` |
| 7348, 2787 | A regeneration that waited for the disk counted as idle, so two subscribers took the slot from each other after each block: 201 replays. | A replay [keeps its slot](feed-storage.md#readers-that-restart-a-regeneration) while its reader keeps up. | `shouldKeepRegenerationThatWaitsForDisk` |
| 24297 | Gaps further apart than the read-ahead were each replayed from the same checkpoint. | A replay continues as far as it has already come. | `shouldFillManySmallGapsWithFewRegenerations` |
| 9998 | A takeover never finished: two replicas held an entry without knowing that it had committed, and the third knew it but had a damaged archive file. | A failed read reports the committed range, and a repair announces the commit; see [review.md](review.md). | `StorageTest.shouldTakeOverWhenOnlyReplicaThatKnowsCommitHasDamagedArchive` |
| 9096 | A target counted a lagging replica toward its quorum, so the handoff timed out. | It asks each replica whether it would accept the append. | `shouldNotCutOverToTargetWhoseSecondReplicaLags` |
| 2977, 10947 | Right after a cut, the target's journal links needed 1.2 s to reconnect, which exceeded a progress timeout of 500 ms. | Catch-up is not aborted in its first 1.5 s. | `shouldWaitForTargetThatReconnectsToJournal` |
| 1041168 | The offer of an aborted migration arrived late and displaced the running one on its target. | The target refuses an older offer. | `shouldIgnoreDelayedOfferOfEarlierMigration` |

The feed defects need settings far below the defaults, or many readers. A session chain that is read backward while the
feed can store nothing still costs one replay per cache length.

## Wrong checks

- The recovery probes ran every 20 ms, above the lowest rate limit of a session, and were refused forever (seeds 160, 3509).
  They now run every 100 ms.
- "A further migration completes" failed on after-effects of a fault. In seed 578 an abandoned takeover had left a promise
  on one replica, which fences the owner up to 100 ms later by design. A migration that starts within 1.3 s of readiness may
  now be aborted and repeated, unless its handoff fails, which stalls orders.
- A power loss that was armed for a later disk operation could fire after the faults had stopped. It is now cancelled.

### Independent check of these replacements

A model that wrote none of the code or the checks judged each one.

| Replacement | Verdict | Reason |
|---|---|---|
| Probes every 100 ms | As strict | The condition and the 9 s deadline are unchanged; the deadline is tested up to 100 ms late, still below the client's 10 s. Three probes every 20 ms are 150 commands/s against a limit of 100, so the old refusals were correct. |
| Armed disk faults are cancelled | As strict | A fault that fires later breaks the precondition of the recovery check, and one that fires in time is checked as before. The printed counts of sync errors and torn writes include the cancelled ones. |
| An early migration may abort and retry | Too weak; replaced | The steps before it usually take about 0.2 s, so in most seeds every abort reason but one was tolerated, and a defect that aborts every second migration would have passed. |

Now the early migration may abort only if its pair has entered a new term, which shows a takeover, and never by a failed
handoff. Every seed also runs a migration 1.3 s after readiness, which must complete at the first attempt. The stricter
check found three defects that the replacement tolerated: a needless takeover by the first version of `PartitionProbe`
(2 of 3,000 seeds), the abort of seeds 2977 and 10947 (4 of 20,000), and that of seed 1041168.

Seed 1055580 was a defect of the simulated network. It never retransmitted data sent to a host without power, so a full
socket buffer left the link half-open for 3 s after a 72 ms outage. It now retransmits after 200 ms, doubling, as TCP does.
No check changed. The author of this change also judged it, so it has had no independent check.

Seeds 1,000,001 to 1,100,000 ran three times after these checks were in place: one complete run failed on 1055580, one was
stopped after 1041168 failed, and the last was clean. Two earlier starts were stopped without a failure, for newer code.

## Introduced defects

The first run detected all 21. Eighteen fell within the first 17 seeds. A standby that ignores a takeover took 596, a replica
that serves uncommitted entries 910, and a handoff tail taken as committed 1,641. The voting learner shows first as a
recovery that never ends, not as a lost entry.

At 1b8de09 the handoff tail passed all 5,000 seeds, because it shows in an outcome only if that tail never commits. The
monitor now also checks the applied sequences in load reports. It detects that defect at seed 1, and the uncommitted reads at
seed 2 instead of 156. The unmodified build passed seeds 7,420,000 to 7,422,999.

A second model, which wrote neither change, checked the simulator's TCP retransmission and the stricter `RecoveryCheck`.
The first only adds what a kernel does (a first retry after 200 ms, then doubling) and relaxes no check. The second
accepts a subset of what its predecessor accepted.

## A resume that spans more than the feeds retain

Of 100,000 seeds from 7000000 at commit 8a7c3fe, seed 7019379 timed out while waiting for trading. Its feeds retain about 100
outcomes, the pair has no checkpoint, and two sessions resume over about 1,000 outcomes. The chain was walked backward, and
each step beyond the retained range replayed the journal from its start. No result was wrong.

With [the fix](feed-storage.md#readers-that-restart-a-regeneration) and no other change, the seed passes: 11 replays in 7 s,
instead of 34 in 14 s without an end. Seeds 8,100,000 to 8,101,999 passed too.

## A login from a replaced connection

Seeds 9,000,000 to 9,099,999 passed at 7b4b12c. Of 100,000 seeds from 9200000 at 72688e0, seed 9289482 ended a session with
`SUPERSEDED` although no other client had its key. A gateway's link to the registry's owner was reset with a login in flight,
and the gateway resent it on a new link. The first copy arrived 235 ms later on the old link, whose end the owner had not
seen. The client had logged in again meanwhile, so the registry took that copy for a third login. No result was wrong.

An owner now keeps only the newest subscription of each gateway, in either order of arrival (`StaleSubscriptionTest`).

## The sweep of release 0.3.0

`./beacon simulate --seed 54000000 --count 30000` ran at commit 27e646e5 on 8 threads with JDK 17, in 10 minutes. One seed failed
the liveness check, through a [defect of the acting leader](bugs/acting-leader-skips-unknown-owner.md). A seed can still fail that check if it
loads a slow partition [just below its capacity](liveness-check.md#an-overload-that-is-not-proven), as 55083481 does on release 0.3.0.

| Reached in the 30,000 seeds | Count |
|---|---|
| Combinations of 5 phases, 3 participants and 7 faults | 105 of 105 |
| Completed migrations | 205,080 |
| Migrations aborted after the seal by an unconfirmed handoff | 8,115 |
| Epochs | 319,279 |
| Commands | 17,607,181 |
| Logins | 252,868 |
| Simulated hours | 51 |

On commit 54e1128, `tools/check_mutations.py` detected all 22 defects within 132 seeds, in 9 minutes with `--threads 8`.
