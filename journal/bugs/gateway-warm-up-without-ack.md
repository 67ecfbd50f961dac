# A gateway's warm-up could end before its first ack

**Found by** a model's review of the retry in `GatewayWarmUpTest`. In a promise-check run on a busy machine (seed 27001, a period of 1 s), two
gateway starts logged `warmed up: ackCount=0`.

**Cause.** Loading the classes took the whole period. The warm-up also released two ephemeral ports before it bound them, so an outgoing
connection could take one; that was not observed.

**Fix.** The period repeats until the first ack, and 20 s without one are a logged failure. On Linux the two ports stay bound throughout.

**Test.** `GatewayWarmUpTest` runs one warm-up without a retry, with the default period and with 1 ms.

**Cost.** A gateway on a busy machine can start later.
