# The checks of release 0.5.0

All runs were on one 32-core machine that had other work, with a load average of up to 130. They therefore show nothing about the 50 ms bound, which the
[alternating measurements](measurements.md#050-alternately-with-040) cover. Each section names its commit, and later fixes have only their own tests and the build.

## The promises under faults

`verification/promise-check/run-release` ran on 2dd69feb with the seed 61001, and found no violation.

| Run | Commands | Outcomes | Handoffs | Takeovers | Longest stall |
|---|---|---|---|---|---|
| `zones`: 4,000 pairs in three zones, and a restore | 562,418 | 2,887,536 | 398 | 16,732 | 15.5 s, around a cut in which a replica of another zone restarts |
| `uncross`, with TLS | 687,195 | 5,256,414 | 806 | 29 | 1.2 s |

Two independent model-run checks went through the 232 listed promises:

- Six recordings of d60de388, with 2.2M commands, FIX, funds, two sinks and the REST API, checked 142 of them at least in part. No single recording covers all of those.
  Their new faults were kills during a throttled catch-up, a slowly arriving checkpoint, hung checkpoint volumes, slow syncs, and changes of members.
- On 18e6a152, mostly single trials checked 68 more, and existing scripts cover 10. Of the other 12, five concern upgrades, and seven were not checked.

Neither found lost data or a wrong answer. The checks of single fixes found further bugs, which are in [bugs/](bugs).

## The upgrade from 0.4.0

A cluster of 212989dc was upgraded to 2dd69feb under load, went back, went forward again and was finalized, by the steps of the changelog. Nothing was lost or repeated.

| Item | Checked |
|---|---|
| Orders | 126,762 acks, and 61,031 resting orders |
| Funds | 672 balances, and the ledger example with its upgrade script |
| A backup of 0.4.0 | 4,434 restored orders |
| A FIX session | 5,862 orders, and 9 logons without a reset |
| The sink's database | 46,603 trades, across three changes of release |
| The Java and TypeScript programs of 0.4.0 | 30,177 and 20,418 orders |

The build repeats a shorter round trip. `UpgradeIT` reinstalls both 0.4.0 and 0.3.0, and `StoredDataIT` opens the data of every release.

## The scripts of earlier bugs

- On d60de388, all 135 scripts of the bugs of 0.2.0 and 0.3.0 held.
- On 2dd69feb, 108 of the 116 scripts of the bugs of 0.4.0 held, 1 reported its bug, and 7 ended with an error. Three of the errors came from a checkout in which the TypeScript client was not built.
  The other five scripts expect behavior that a fix has changed, and their [adapted copies](adapted-scripts.md) held.
