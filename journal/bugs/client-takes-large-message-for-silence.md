# The TypeScript client took a large message for silence

- **Found by:** independent model-run check, libraries 6.
- **Symptom:** With 2,000 pairs at 2 Mbit/s, the client abandoned each connection after 1.5 s, and `connect` failed.
- **Cause:** Only a complete message or a pong restarted the timeout, and the pong is behind the message.
- **Fix:** Any received byte restarts it. Pings continue meanwhile, so that the gateway's idle timeout does not end the connection either.
  The Java client had the same mistake with frames, and now counts the growth of an incomplete one.
- **Test:** `timeouts.test.js`: "keeps a connection on which a message takes 3 s to arrive"; `SlowFrameTest`.
