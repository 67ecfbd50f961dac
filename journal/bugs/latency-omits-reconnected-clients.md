# Latency figures omitted the commands of clients that reconnect

- **Found by:** independent model-run check, console-2.
- **Symptom:** After an outage of 12 s the worst p99 was 67 ms, in the console and in the metrics.
- **Cause:** A gateway measured a command only when it sent the ack on the same connection, and clients reconnect after 10 s.
- **Fix:** A command is measured until its session ends. That is a lower bound of its latency.
- **Test:** `OverviewTest.shouldMeasureCommandsWhoseClientReconnectsDuringAnOutage`.
