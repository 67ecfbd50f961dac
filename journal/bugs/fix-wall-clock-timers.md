# A step of the gateway's clock ended sessions, or suspended their timeout

- **Found by:** independent model-run check, protocols1-4
- **Symptom:** A step of 15 s disconnected a healthy session. After a step back, a silent one kept its orders.
- **Cause:** QuickFIX/J's timers read the wall clock.
- **Fix:** `HeartbeatTimer` uses ticks and the monotonic clock.
- **Test:** `LostLoginTest.shouldMeasureSilenceWithoutTheWallClock`
