# A FIX logon on a slow network

## Problem

In the independent check, one FIX session could not log on for 63 s under 100 to 250 ms of delay, loss and link resets,
while three others logged on 13 times. Its client abandoned each logon after 5 s.

A logon replays the session's log from its last checkpoint, at 4,096 entries per round trip, and that can be ten times the
checkpoint's size. Closing the connection discarded the replay. A session whose replay took over 5 s therefore never
finished one, and wrote no checkpoint that would have shortened it. The check's logs were not available; this explanation rests on
the reproduction below, which shows the same dependence on the session.

## Options

- More frequent checkpoints, or parallel reads, move the threshold and do not remove it. Not built.
- Finishing an abandoned replay and writing a checkpoint fails when the client's next attempt, on another gateway, fences it. Not built.
- Chosen: `StoredSession` outlives the connection for 60 s. A replayed prefix of committed entries stays valid after a fence, so
  the next logon on that thread takes the log over again and reads only what is new.

## Result

`SlowLogonTest`, in simulated time: 50 to 125 ms each way, 2% of frames delayed by up to 750 ms, one journal link reset per
second, and a client that alternates between two gateways with one FIX thread each. One seed per row.

| Earlier orders | Before | After |
|---|---|---|
| 100 | 2.4 s | 2.4 s |
| 4,000 | 3.7 s | 3.2 s |
| 6,000 | none in 60 s | 3.2 s |
| 8,000 | 4.3 s | 5.0 s |
| 10,000 | none in 60 s | 13.0 s |
| 15,000 | none in 60 s | 11.9 s |
| 20,000 | none in 60 s | 12.0 s |
| 30,000 | none in 60 s | 11.9 s |

Checkpoints also became smaller, which moved their positions; that alone explains the rows up to 8,000. The others succeed on the
third attempt, the first that returns to a gateway. With more gateways or threads, more attempts precede such a return.

## The second failure: 27 s

A later run of the check still had a logon of 26.6 s. Two causes were found in the code and reproduced in simulated time.

1. The kept state belongs to one thread. With three gateways of two FIX threads each, a client can abandon six logons of 5 s
   before it reaches a thread for the second time.
2. A journal reader left a replica after 100 ms, and reset that timeout after every response. With a longer round trip it
   asked two or three replicas for each batch, and waited for the last of them.

Sharing the state between a gateway's threads would only halve the attempts, and was not built. Instead, a logon no longer
depends on the replay: every transaction ends with the sequence numbers, so `LogTail` takes them from one small read. The session
then sends heartbeats and holds its input while it loads, as it does during a resume. The reader's timeout follows its last
response time, and a session reads 16,384 entries per round trip.

Same network as above, one seed per row. The three changes were measured only together.

| Earlier orders | Logon, before | After | First response to a request, before | After |
|---|---|---|---|---|
| 100 | 2.3 s | 2.5 s | 2.7 s | 3.1 s |
| 6,000 | 3.5 s | 2.4 s | 3.9 s | 2.8 s |
| 10,000 | 11.7 s | 1.7 s | 12.3 s | 2.8 s |
| 20,000 | 13.9 s | 1.8 s | 14.4 s | 4.5 s |

On two 4-core machines, three gateways had 100 to 250 ms of delay and 2% loss on their output, and reset one link per second. Four
sessions logged on at once, abandoned a logon after 5 s, and then sent one order. One run per build.

| Earlier orders | Logon, cd5a91c | 2f6bb90 | First ack, cd5a91c | 2f6bb90 |
|---|---|---|---|---|
| 6,000 | 16.7 s | 4.9 s | 18.2 s | 8.9 s |
| 10,000 | 25.6 s | 15.3 s | 26.6 s | 19.7 s |
| 15,000 | 25.2 s | 2.7 s | 26.1 s | 6.9 s |
| 20,000 | 30.7 s | 5.6 s | 31.7 s | 10.4 s |

15 logons were abandoned before, and none after. Two were refused after 1 s because the thread's journal links, which open at its
first logon, were not ready. The 15.3 s is a third logon: the first two were answered, and ended when the gateway heard nothing
from the cluster's only partition for 1 s.
