# Judging a fault from a majority's view

A coordinator decided from its own observations and those of the gateways that it heard. If the fault was on its own side, it took pairs from
healthy owners, or resigned although no successor could do better. It lacked the other coordinators' observations.

## Reproduction

The simulated network now loses packets: a write is lost with a given probability, is repeated at once, and then after 200 ms, doubling. With 30 or 40%
on the links of the leader's zone, the leader ordered takeovers in 46 of 48 runs, and a session in a healthy zone waited up to 3.3 s. The first order usually
came within 40 to 350 ms, for the verdict `PAUSED`: an overdue heartbeat and the report of the leader's own gateway have the same cause.

## Options

| Option | Result |
|---|---|
| Detect the packet loss first, and then resign | Not sufficient: the first wrong order precedes any such evidence. |
| Never count the gateway of the leader's zone alone | Rejected: a paused owner whose sessions all use that gateway would lose its busy pairs after 400 ms. |
| Require a witness in another zone | Chosen. No order in the same 48 runs, and no wait above 4 ms. |

## Design

- Each coordinator sends the others a `PeerReport`, which release 0.4.0 stores and ignores. It lists overdue partitions, and journal groups without a possible owner.
- Reports that come only from a minority of gateways in the leader's zone count once a coordinator outside that zone agrees. That costs up to one tick, 20 ms.
  Without a reporting coordinator in a third zone, the earlier rule applies, because a witness can fail together with the partition.
- A long retransmission outlasts the 1.2 s for which the leader spares an owner that it does not hear. A coordinator with gaps from most zones that no witness
  shares therefore resigns, and does not act. If all links lose packets, the witnesses share the gaps, and nobody resigns for this reason.
  The evidence expires after 5 s and needs open connections, so a lasting cut is left to the earlier rules. On real processes, the resigned coordinator still
  ordered takeovers in 1 of 10 faults. Once the state has begun, a closed connection therefore counts as a gap, and one witness is sufficient.
  A separate condition for its end [left the cluster without a leader](bugs/past-packet-loss-leaves-no-leader.md).
- A leader resigns for a group without a possible owner only if another coordinator may hear one.
- Two sides of a cut share only ZooKeeper, so each candidate publishes there how many gateways and partitions it hears. A record that a resigning leader
  writes was rejected: it cannot show that the other side hears more later.

The first version still gave a killed owner's pair to its standby in the lossy zone. A partition whose heartbeats and journal probes were both late now follows the others.

On an overloaded machine, 1 of 12 further faults still moved three pairs into the lossy zone, with a gap of 2.7 s; its log was not kept. Real pauses in the healthy zones are
the probable cause, because they make the witnesses agree. The leader's own partition therefore counts as impaired by the gaps of the other zones. With simulated pauses of 20 to 130 ms, a pair
then moved into the lossy zone in 2 of 16 runs. One of those ended once an impaired successor waited for a better one that is only silent.
An optional takeover in the first moments of the loss, before any delay is measured, remains possible.
