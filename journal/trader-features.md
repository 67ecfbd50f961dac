# Commands for all pairs, recent fills and the drop copy

Each had to leave the order path and the resume rules as they are. The rejected options were reasoned about, not built.

| Feature | Chosen | Rejected |
|---|---|---|
| Cancel and list on all pairs | One ordinary command per pair, expanded by the Java client or the WebSocket adapter | One request sequence on many pairs: a resume assumes one ack per command. A count that the gateway announces: after a disconnect the client would not know its unresolved commands. |
| Recent fills | The resume's backward walk of the session chain stops at a time | A scan of each pair's stream from that time, whose cost is the venue's traffic and not the session's |
| Drop copy | A filtered subscription on a feed, for a read-only key | A second recipient in the partition's publisher, which is on the order path |
| Trading status in pair lists | The leader copies the owners' reports into the catalog | Sending every status outcome to every gateway, which a new gateway would have missed |
| Status in market data | A channel that follows the catalog | A field of the book, which loads the pair's book for one value |

A drop copy still makes its feed read the pair's whole stream. Its cost was not measured.
