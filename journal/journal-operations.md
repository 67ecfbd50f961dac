# Backup, offload and moving a replica

No rejected option was built.

| Need | Chosen | Rejected, and why |
|---|---|---|
| A backup while trading | One replica closes its segment, and the command copies its archive files. They are immutable, and the newest has the whole state. | Reading each log: it needs a second format, and has no common point in time. Copying the directory: segments are renamed and reused meanwhile. |
| A bounded disk | The replica moves its own files, verifies each copy, and records one watermark | A command that leaves a link per file: it needs a scheduler, and an unmounted disk would make the replica download everything again. Fewer copies in the group: replicas close segments at different times, so their files cannot replace each other. |
| A complete scrub | A stored position, and a rate that grows with the archive | Oldest first: at the venue's rate a pass would never end. |

## Two processes of one replica

After `member replace`, the old process may run on with the old catalog. It would have learned its successor's incarnation number from a peer,
and its acknowledgements would have counted again. A takeover through the successor could then miss a committed entry. Two rules prevent that:

1. A voter that sees a higher number for itself becomes a learner before it replies with that number.
2. A learner recovers only from peers whose catalogs record the same moves.

`ReplicaMoveTest` has one case for each. Stopping the process instead of rule 1 is simpler, but a delayed message of a dead process could then stop a healthy replica.
