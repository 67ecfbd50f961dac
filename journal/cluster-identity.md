# Cluster identity

## Problem

Release 0.3.0 derived the identifier from the catalog log, so an empty member and the data of 0.2.0 took it from the first peer that
answered. With one replica on the directory of a 0.2.0 staging cluster, 40 foreign orders entered the book. An empty member that first
reached a foreign one joined that cluster, and an empty coordinator adopted a foreign catalog. Each earlier fix had added a guess from
secrets and addresses (`LegacyOrigin`, the origins in `CatalogCopies`).

## Decision

The identifier is an input of the process, as in Kafka's KRaft. `MachineIdentity` decides it before the first link, every part of a
member's directory is checked against it and marked before it gets data, and the handshake only compares two strings. No catalog code
decides anything by cluster any more. [The manual](../docs/cluster-identity.md) has the rules.

| Option for its source | Result |
|---|---|
| A mandatory `cluster_id`, or a format command | The only one without a gap, but every documented set-up on several machines would stop starting. |
| In or beside the secret file | Clusters that share a secret would share it, and systemd mounts that directory read-only. |
| Always a hash of the secret and the addresses | A cluster that is deleted and created again on one machine would accept its predecessor's disks, which 0.3.0 refused. |
| Random where one command sees the whole cluster, and otherwise the hash | Built first, and removed: see below. |
| `cluster_id`, and otherwise random | Chosen. |

`cluster start MEMBER` on a machine without any data copies the identifier from the leader's committed catalog, as an operator would. This
keeps `member add` working for a cluster that `cluster start` created. A foreign coordinator cannot be that leader, because it links with
no replica. `beacon node` does the same for members on several hosts, so the replacement machine of a running cluster needs no edit of its file.

## Why the hash was removed

Without `cluster_id`, a new machine's only inputs are the cluster file and the secret. If two clusters have the same of both, no rule can give their machines different
identifiers and still give one cluster's machines the same one. The hash chose the second property, so that every set-up of 0.3.0 kept starting, and an empty member
could then link with a leftover machine of an earlier cluster. A random value chooses the first: separate machines without `cluster_id` refuse each other, which costs a
failed first start instead of foreign orders. It also deleted the fingerprint that `secret stage` had to carry forward.

Commands refuse at once if the members are on several hosts. `beacon node` only warns: members in containers or network namespaces have different hosts and one
data directory, and it cannot tell them from separate machines. Every reproduction script that cuts the network is such a set-up.

The cost: an emptied machine without `cluster_id` cannot join while no coordinator leads, where the hash could. It exits and asks for the key. Taking the value from a follower's copy would
let one leftover coordinator directory capture a new cluster again. The exception is a member at an address that the cluster file lacks: only a command in that cluster can have
assigned it. Without this, a reproduction script showed that an emptied, replaced replica kept its group from ever electing a leader.

A new cluster's catalog still records its creation time, and the handshake refuses two different ones, for an operator who reuses a `cluster_id`.

## Files without their directory

An independent, model-run check copied another cluster's files with `cp wal/* wal/`, which left the own markers in place, and got 40 foreign
orders. A segment's salt was already an opaque random number, so half of it now names the cluster, and 0.3.0 still reads the file. A replica
always has an unarchived segment, so this covers a copied journal, but not single archive files.

An archive file now has a label between its directory and its footer. `ForeignArchiveTest` replaces one file by another cluster's with the
same sequences, which passes every checksum and the continuity check.

| Option | Result |
|---|---|
| Format version 4, with the identifier in the footer | It could be written only at level 2, so the files between an upgrade and its finalization would stay unnamed. The same holds for the salts. |
| A label that 0.3.0 never reads, in version 3 | Chosen. A version tells a reader that it would misread a file, and no reader misreads these. |
| Rewriting the files of earlier releases with a label | It copies the whole history. |
| A list of those files' footer checksums, written once at level 2 | Chosen. It costs one read and 4 bytes per file. |

## Restored copies

A copy kept the original's identifier and secret, so only its addresses kept its gateway out of the original. A restore at entirely new
addresses now gets a new identifier. The leader appends it to the restored log.

## Tests

`MachineIdentityTest`, `TransportSecurityTest`, `ClusterIdentityIT` and `StoredDataIT`. They replace the simulated tests of foreign disks and
catalogs, because simulated links have no handshake, and no such data reaches a replica or a coordinator any more.
