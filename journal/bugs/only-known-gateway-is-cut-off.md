# A client that knows only a cut-off gateway loses all of its pairs

- **Status:** Open, and a known issue in the README.
- **Found by:** a recorded limit of [the fix for idle sessions](cut-locks-out-idle-session.md), reproduced on the scripted cluster.
- **Symptom:** A gateway is cut off from one owner, which another gateway reaches. It disconnects a session with an order on that pair. Each resume on the same
  gateway ends with `UNAVAILABLE`, so the session cannot cancel on its other pairs until the cut ends.
- **Cause:** The gateway does not know which gateways a client can use, and a resume needs a fence on each of the session's pairs.
- **Attempt:** A resume without unresolved commands left out the fence on the unreachable pair. The test below then passed. But when another trader filled the session's order on that
  pair, the session stayed logged in without the report and without any error, until its idle timeout. That is a missed fill in place of a retryable error, so it was not kept.
- **Considered, not attempted:**
  - Keeping the session restores [a worse bug](idle-session-misses-fills-during-cut.md): a maker that could use another gateway misses its fills.
  - Sending that fence after the cut has the same effect on a client that returns to this gateway first, and cannot resolve a command on that pair.
  - Relaying the pair's commands and outcomes through another gateway would remove the cause. It needs a new protocol between nodes.
- **Test:** `CutOffGatewayTest.shouldServeTheOtherPairsOfAMakerThatKnowsOnlyTheCutOffGateway` is expected to fail.
