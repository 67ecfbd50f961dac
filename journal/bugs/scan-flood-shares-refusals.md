# A flood of expensive commands is not limited per session (open)

- **Found by:** restoring two tests that were deleted before 0.2.0, after a model's review found their replacement weaker.
- **Symptom:** behind a fill-or-kill check of over 1 s, the session's next three are all forwarded; earlier, two were refused. Beside a flood of
  checks of 1,000 orders each, a session on the same gateway has 77 of about 100 orders refused. On another gateway it has none refused.
  Its results arrive within 50 ms in both cases.
- **Cause:** credits count commands at the pair's average past cost, and a gateway's sessions take turns by command.
- **Failed attempts:** these changes of `AdmissionQueue` were run on seed 1, and not kept.

  | Change | Refusals of the light session |
  |---|---|
  | Serve the session with the fewest offered orders first | 53 |
  | Refuse on arrival only a session that had a refusal in the last 25 ms | 61 |
  | Both | 18 |
  | The second, and shorten the permitted wait only for such a session | 3 |

  The last exempts every session that sends rarely from the removal of a standing queue, which is most sessions in a surge. None affects commands that already have a credit.
- **Why it is open:** it needs a cost per session in the gateway, which [the admission controller](../admission.md) replaced.
- **Partly fixed:** the first symptom [is gone](orders-forwarded-behind-large-command.md).
- **Tests:** `ScanFloodTest`, of which one is expected to fail.
