# After earlier packet loss, a paused leader left no leader and no takeover for 30 s

- **Status:** fixed. No release had it.
- **Found by:** independent model-run check of the fix for [a leader in a lossy zone](lossy-leader-takes-healthy-pairs.md).
- **Symptom:** Two zones lost packets in turn, and a feed of the third kept pausing. 15 s after the last lost packet the leader was paused. Both other coordinators
  resigned at each election for 30 s, and a killed owner's pairs got no ack for 27 s. Packet loss that moved to another zone had the same effect.
- **Cause:** The impaired state ended by another condition than it began. Any intermittent node of any other zone prolonged it, so several coordinators could be in it at once.
  Each also counted a coordinator that had been silent for up to 30 s as its substitute.
- **Fix:** One condition begins and continues the state: gaps from most zones that no witness shares, and a substitute that was heard in the last 5 s. Two coordinators with such
  gaps witness each other's, so the state lasts in at most one zone. Once it has begun, a closed connection counts as a gap, and one witness is sufficient.
- **Test:** The two `shouldReplaceAPausedLeader...` cases of `LossyZoneTest` failed before.
- **Failed attempt:** Only removing the second condition. On real processes with 40% loss, one witness or partition was often silent for over 5 s, and the resigned coordinator
  then ordered takeovers as the acting leader. The simulated network did not show that in 12 seeds.
- **Cost:** The state ends if a healthy zone's only partition fails, because the witnesses then share that gap. The lossy zone's coordinator can then lead again.
