# The reference replay ended early without a finding

Present in 0.3.0. `ReplayChecker.advanceStream` expected the sequence `matchedSequence + 1`, although it may hold reports that precede their
entry's first outcome. It then stopped without a violation, and compared no later outcome of that pair. One history had 9.76M of its 11.95M
outcomes replayed.

It now counts those reports. A history whose replay ends early for no reported reason is `INCOMPLETE_HISTORY`, so the next such bug fails
the run. `ReplayCoverageTest` covers both.

promise-check had the opposite defect. Its final recording ended after 3 s without a write, and every outcome that the feeds had not yet
regenerated counted as lost. Silence cannot prove the end of a stream, and neither can the status's `applied_sequence`, because a duplicate
entry has no outcome. The recorder now sequences one command on each pair, and reads up to its ack.
