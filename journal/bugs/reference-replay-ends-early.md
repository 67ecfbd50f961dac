# The reference replay ends early without a finding

Open, and present in 0.3.0. `ReplayChecker.advanceStream` expects the sequence `matchedSequence + 1`, although it may hold reports that precede their
entry's first outcome. It then sets `hasFailed` without a violation, and compares no later outcome of that pair.

Expecting `matchedSequence + precedingReports.size() + 1` raised one history from 9.76M to all 11.95M replayed outcomes. That change still needs a test. A replay
that ends early should also be a finding.
