# One identity for each journal group's history

## Problem

A funds transfer applied twice in four ways, and logins stayed open after a declared loss. Each component had its own test for "the history has changed":

| Component | Its test | How it failed |
|---|---|---|
| A pair's funds check | The time of `pair set` is before the history's generation | A fast clock, or the repeated command that the runbook asks for |
| `accept-loss` | The leader's clock exceeds the disks' generation | An earlier restore with a fast clock |
| A group that the backup lacks | A marker file | `journal restore` wrote none |
| The leader | The generation at the start of its term | It kept running |
| `EPOCH_START` | The highest number that the process had ever seen | It can be from a discarded history |

## Decision

The identity is the group's **history generation**: the highest disk generation, which the replicas already store and report. `HistoryGenerations` creates
every one. A new generation exceeds the one that it continues, and has 24 random bits. So along one history the numbers follow the order of the log, whatever the
clocks say, and two continuations of one backup differ except with a probability of 2^-24 if both clocks are behind that backup. The clock remains as a lower bound, only so that the later
of two restores usually refuses the disks of the earlier one, and not the reverse.

- `accept-loss` reads the generation from two voters first. A takeover waits until the disks have applied the acceptance, so no second number exists.
- An epoch belongs to the generation of its two fence grants. Its `EPOCH_START` has that number, and no acknowledgement of a lower one counts.
- The leader's reader of the catalog's log polls the replicas every 50 ms, which shows it a new generation without an append. Its takeover orders for group 0
  permit only the generation that it has recorded, so no pair resumes before the suspension of logins has committed.
- `journal restore` gives a group without a backup an empty, restored journal. A group that the cluster file did not list then is beyond its reach. So after any restore, the
  leader stores an acceptance that covers no entry before the first takeover in a group of which it knows no entry.
- A funds check that is turned on in a history with a generation above 0 starts unreconciled. Nothing in a restored log can show that the discarded history had no check.

| Option | Result |
|---|---|
| A random identifier beside the generation | A new format in the journal's files and in five messages, so no fix before `upgrade finalize`. A disk that returns still needs an order to be refused. |
| Matching rules 5, with a comparison for equality | Not needed. Owners write 0 as the time of the check, which the rules of 0.4.0 already treat as "before every restore". |
| Ending the leader's term on a new generation | Each `accept-loss` would cause an election, just before the operator's `access confirm`. |
| Asking for a reconciliation only before `access confirm` | `pair add` is refused until then, so a lost funded pair is always added afterwards. |

## Costs

- After any restore or accepted loss of a group, each pair of it that turns its funds check on needs one `funds reconcile`, however much later.
- `accept-loss` needs two running replicas of each group with lost entries.
- If only group 0 is restored, from a backup that is older than another group, and ZooKeeper's data is gone too, that intact group also gets a new history.

## What remains

A disk of the first of two restores of one backup is told from the second's, but which of them continues follows the clocks. With a clock that was set back, the returning disk stops the
group until an operator removes it. No node has other evidence of the order, because the second restore deleted all that the first had written.

Two decisions still compare numbers that come from clocks. An acceptance covers the nodes' evidence [by its timestamps](bugs/old-disks-widen-acceptance.md). And while no leader is elected, the acting
coordinator permits takeovers up to the highest generation that any partition has confirmed for any group. By the code, a restore whose clock is behind that generation passes this limit, if a coordinator
runs through the restore. Two simulated attempts did not reproduce that, one with an earlier restore and one with a loss in another group. Both decisions need a generation for each group in further messages and files.

Two cases were examined again, and have no evidence:

- **A backup from before the first use of funds**, with no surviving `.catalog` and no `funds_check` in the cluster file. The runbook moves every data directory away, so the nodes have the backup and the
  file, and both are byte for byte those of a venue that never had funds. The generation shows that entries may be lost, but not which. Asking every venue for `--unfunded-pairs` would detect nothing, and would break each scripted restore.
- **A run on disks that were exchanged by hand, between two runs on restored ones, with a wrong clock.** If any member keeps its `.catalog` through the exchange, that run imports the restore, and its copy
  is ordered correctly. Otherwise it runs with the original history's generation and catalog, so its copy is what the original history would have left had it run longer
  [before the restore](catalog-import.md#ordering-without-clocks). The generation cannot separate them, since no command or node saw the exchange. Taking every restriction would undo a later enable in the common case instead.

## The random simulation

`HistorySimulationTest` draws 12 events per seed: backups, restores of any earlier backup, old disks with `accept-loss`, declared losses, clock steps of up to 2 h on the coordinators, replicas or partitions, a funds
check, a funded pair in an unused group, and a leader's failure. CI runs 12 seeds, and `-DhistorySeedCount` more. After each loss it resumes a stream from every cursor that any history has produced. It has no FIX sessions or resuming order entry sessions, and no faults during an event.

Seeds 1 to 100 passed before the cursors were added. Seed 55 had found [one further bug](bugs/old-disks-widen-acceptance.md). With one fix removed at a time:

| Removed | Failing seeds of the first 12 |
|---|---|
| The leader's polls | 9 |
| The reconciliation of a check that is turned on later | 9 |
| The new history of an unused group | 5 |
| The disks' generation in an acceptance | 0, and 7 of the first 100; `HistoryIdentityTest` has that case |
| The feed's comparison of a cursor's timestamp | 12 |
| The bound for cursors without a timestamp | 11 |
| The random bits | 0; `DiscardedHistoryTest` fails |
