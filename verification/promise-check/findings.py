"""Violations and counts, by kind."""
from collections import Counter, defaultdict

MAX_EXAMPLE_COUNT = 5


class Findings:
    def __init__(self):
        self.counts, self.violation_counts, self.examples = Counter(), Counter(), defaultdict(list)

    def report_violation(self, kind, detail):
        self.violation_counts[kind] += 1
        if len(self.examples[kind]) < MAX_EXAMPLE_COUNT:
            self.examples[kind].append(detail)

    def merge_findings(self, other):
        self.counts.update(other.counts)
        self.violation_counts.update(other.violation_counts)
        for kind, details in other.examples.items():
            self.examples[kind] = (self.examples[kind] + details)[:MAX_EXAMPLE_COUNT]
