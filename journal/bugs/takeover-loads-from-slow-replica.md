# A takeover loaded its checkpoint from one slow replica

- **Found by:** independent model-run check of the core.
- **Symptom:** A pair with 600,000 orders and no standby had no owner for 23 s when one replica's link had 4 Mbit/s, and for 77 s with 700 kbit/s. A healthy replica had the same checkpoint.
- **Cause:** `CheckpointDownload` took the first answer with the newest checkpoint, and left it only after 1 s without any frame.
- **Fix:** After 1 s, `FasterCopyProbe` also reads the other copy, and discards its bytes. The download restarts there once the probe has overtaken it. A probe that is not four times
  as fast ends after 1 s, and is repeated only if the download falls to a quarter of that probe's rate. The slow copy remains the fallback. Both cases now take 1.8 s, and the control 0.6 s.
- **Not chosen:** A minimum rate, which would restart every load on a slow network or a busy successor. Loading both copies, which needs memory for two books.
- **Tests:** `CheckpointTest.shouldChangeToFasterCopyWhenServerIsSlow`, `shouldNotRestartLoadWhenBothServersAreSlow` and `shouldReturnToSlowCopyWhenFasterServerFails`.
- **Cost:** A load of over 1 s shares the successor's link with a probe for 1 s.
- **Limit:** If only the slow replica has the newest checkpoint, the load stays there, even if an older one and a longer replay would be faster.
