# A drop copy did not start on emptied feeds

promise-check on 35515886 (seed 83017, plaintext, mixed faults, scale 0.2, 160 s) reported 21 `drop_copy_gap` and no other violation. After both feeds
were emptied, a drop copy with `ageMillis` had not started after 105 s and 36 disconnects.

`DropCopyStart` searches backward, but requested its outcomes as a forward reader. A regeneration stores nothing before a forward reader's outcome, so each
step started a replay: the log shows `neededSequence` falling by one about every 100 ms, 1,070 times on each feed. The subscription's timeout of 2.5 s also ran while
the search made progress, so a long search could never finish.

The search now has its own `ReadPattern`, for which a replay stores up to 4 Mi earlier outcomes, and progress restarts the timeout.
`DropCopyStartTest.shouldNotRegeneratePerOutcomeToFindAStartThatIsNotStored` received no position before the fix.
