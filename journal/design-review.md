# Design review

A model that wrote none of the code read the main source of every module and a sample of the tests. It looked for repeated
logic, unused code, files with several jobs, and code that a dependency already provides. It also gave the parsers of the
cluster file, scenarios and key files about 90 variants of valid input.

## Defects

| Defect | Now |
|---|---|
| `bench` replaced a `report.json` or `report.html` that it had not written. | It refuses. |
| A node's disk could be copied before `SIGSTOP` had taken effect. | `LocalCluster` waits for it. |
| With `--attach`, another client's trade during the end of the recording could cause a false violation. | Sessions and streams [end at one sequence](load-generator.md#ending-the-recording-while-other-clients-trade). |
| `partition add` accepted `HOST:PORT` as a host. | An error. |
| A no-break space became part of a YAML value, or was reported on another line. | An error with its line. |
| A path that starts with `~` created a directory of that name. | An error. |
| The coordinator accepted negative timeouts and a `surge_factor` of NaN. | An error. |
| The simulation missed one of its 21 introduced defects in 5,000 seeds. | A [further check](simulation.md#introduced-defects) detects it at the first seed. |
| The architecture guide's path of an order led to classes that only connect components. | Two tables name the methods for one order and one migration, and a test checks the names. |

## Structure

| Before | Now |
|---|---|
| Four integration tests each ran a scenario and checked its report. | `TestCommands.runPassingScenario`. All of them now also check for foreign commands and leftover processes. |
| `RandomScenario` chose faults, requests, targets and their schedule. | Four classes. Seeds 1 to 8 kept their trace hashes. |
| FIX and WebSocket each indexed the catalog's pairs. | `PairIndex` |
| The partition and the journal each copied record ranges and checked a seal. | `RecordQueue` and `JournalClient` |
| The launcher, the CLI and the bench repeated signals, readiness checks, port checks and table formatting. | One implementation of each |
| Thread factories and directory copies were written by hand. | Netty and Commons IO, which the release already contained |
| Simulation tests repeated up to 17 positional settings to change one. | `TestPlans` takes the changed settings by name. |

## Not changed

| Finding | Reason |
|---|---|
| The FIX and WebSocket tests each have a `SimulatedVenue`. | They differ in clock and topology, and sharing needs a test artifact. |
| Three classes check ranges: `Checks`, `SettingChecks` and `CatalogParser`. | Their value types and message forms differ. |
| Several class names occur in two modules, such as `CatchUp` and `RateLimiter`. | The classes do different jobs, and the architecture guide names the module. |
| The reference matcher and the independent checker repeat the matching rules. | They must share no code with the matcher. |
| Only tests write the history's `LOGIN` and `LOGOUT` records. | They are part of a stored format. |
| `OrderBook` and `HashIndex` extend their page tables. | It is part of a measured speed-up of the matcher. |
| Settings records have positional constructors. | Users give them by name, and the defaults are checked against the documentation. |
| Symbols that differ only in case are valid in the cluster file, but not in `pair add`. | The stricter rule would reject existing files. |
| Methods such as `start`, `close` and `poll` have no noun. | They follow the conventions of the JDK and of Agrona. |

## Second review

Another model read the changes after commit 8ce7b13.

| Finding | Now |
|---|---|
| A gateway fault's `recovery_ms` ended at a command's first refusal, so seconds of refusals counted as milliseconds. | It lasts [until the last such refusal](fault-injection.md#recovery-after-a-gateway-fault). |
| An acting leader that heard no partition kept the other coordinators from ordering takeovers. | It is [not chosen](failure-detection.md#a-split-that-includes-zookeepers-leader). |
| A leader and an acting leader on two sides of a split took pairs from each other without end. The independent check found it; this review had missed it. | The acting leader [backs off](failure-detection.md#a-split-that-includes-zookeepers-leader). |
| `CheckpointSchedule` edited a map in `PartitionContext`. | `FinalCheckpoints` owns the stores that outlive a schedule. |
| `ChunkSender` inferred saturation from its limit. | The limit follows from a named condition. |
| `FailoverTest` also tested the acting leader. | `ActingLeaderTest` |

These were read, and no defect was found:

| Subject | Reason |
|---|---|
| A second release of a gateway's slot | A slot has one owner in each state. No transport closes its session during a send; FIX defers it to `onClose`. |
| Starvation by `ExtraReadBudget` | Every ready connection gets its own reads in each iteration. Only the extra reads go to the first that asks. |
| The gateway loss time in the `Handoff` | Each tick drops the count of a connected gateway before it is compared, so an inherited count cannot cancel its orders. |
| The resume's forward scan | It selects the outcome types that the matcher chains, and the gateway checks each link again. |
| The end of a recording | Only reports beyond the stream's end are dropped, after every command has its result. |
| `detection_ms` | It is absent only if the pair was already alone on a spare, or had moved, in that surge. The delay of a second move in one surge is therefore not reported. |
| Changed tests | None is less strict. Those of the read budget and of relieving a spare follow changed rules, with exact values. |

| Not changed | Reason |
|---|---|
| Tests in several modules each have a `waitUntil`. | They advance different clocks: real time, simulated events or fixed steps. Sharing a few lines needs a test artifact. |
| Four test fixtures encode the same `PAIR_CONFIGURATION` entry. | They are in four modules, so this needs a test artifact too. |
| The other runs of repeated lines, among the 200 longest of 468 | They are declarations, constructors, accessors, delegations and test set-up. |
