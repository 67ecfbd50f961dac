# A resume with missed reports on many pairs took 30 s

- **Found by:** independent model-run check, stress 2.
- **Symptom:** A maker had missed 400,000 reports on one pair, and one on each of 3,999 others. Its resume took 30 s, against 1.5 to 3 s without the others.
- **Cause:** The resume divided its 49,152 slots equally among the chains at its start. The long chain kept its 12 after all others had ended, and read that many per round trip.
- **Fix:** `ReplayBudget` shares about half of the slots equally. A chain doubles its buffer for each further request, from the other half and from what completely read chains
  no longer hold. The total is unchanged.
- **Not chosen:** Dividing again among the chains that have not ended. A short chain whose ack waits for those of the long one would keep its share.
- **Test:** `ManyPairsResumeTest`.

## The resume of 31 s after a zone's return

The maker of [that run](../venue.md#a-resume-of-31-s) sent 5% of the commands, and the benchmark divides the preloaded orders like the rate. So it had about 105,000 orders on
each of three pairs and 250 on each of 397, all with cancel-on-disconnect. With 500 chains, that is 1,070 round trips of 98 reports.

I gave a maker those orders on one machine, cut its gateway off for 7 s together with a feed, a partition and a replica, and delayed the gateway's links to the feeds.
The times are from the end of the cut, with one run each.

| Round trip to the feeds | Only the three large pairs, before the fix | 500 pairs, before | 500 pairs, after |
|---|---|---|---|
| 3 ms | 1.9 s | 5.8 s | 1.4 s |
| 20 ms | 1.2 s | 23.3 s | 1.4 s |

The cause therefore suffices: 31 s need 28 ms per request, and the median machine's UDP round trip had a p99 of 32 ms in the preceding run. It also explains why the gateway
received under 5 MB/s. It is not proven to be the only cause, because that run did not record the time of a request. The reproduction had no other load, and does not explain
why a feed replayed a pair from its start.
