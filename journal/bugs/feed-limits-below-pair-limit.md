# A feed's connection limits were below the limit of 10,000 pairs

- **Found by:** independent model-run check, as a lead; reproduced in the simulator.
- **Symptom:** A subscriber that was catching up and requested a `PairList` of over about 7,500 pairs got `SLOW_CONSUMER` at its next message.
  A connection's 4,097th subscription got the final `PROTOCOL_ERROR`, even if it replaced another.
- **Cause:** A list of up to 950,016 bytes and 256 KiB of outcomes exceed the limit of 1 MiB for unread output. The subscription limit was an undocumented constant.
- **Fix:** One list may be queued in addition, as in market data. The subscription limit is the pair limit.
- **Other interfaces:** By reading, a gateway's binary and WebSocket sessions may queue 48 MiB, and FIX sends its list 16 KiB at a time.
- **Test:** `PairLimitTest`.
- **Cost:** Up to 0.9 MiB more output per connection, within the same total budget.
