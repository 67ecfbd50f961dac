# No command succeeded after a ZooKeeper election with very slow disks

- **Found by:** a rerun of the script of [the repeated resignations](zookeeper-leaders-resign-in-turn.md), with 600 ms for each sync on every member.
- **Symptom:** No command succeeded in the 30 s after the election, in one run of 0.5.0 and one of 0.4.0. No leader resigned.
- **Cause:** Not traced. The client's connect timeout of 500 ms is shorter than the commit of a new session.
- **Status:** Open. No fix was tried, and it has no test.
