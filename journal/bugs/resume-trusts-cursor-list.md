# A resume reported `NOT_SEQUENCED` for a command on a pair that the client omitted

**Found by:** a model-run review, K15.

**How it showed:** A client resumed without a cursor for the pair of its unresolved order, retried after the refusal, and traded twice.

**Cause:** The gateway fenced and searched only the pairs that the cursors name.

**Fix:** When a command is on none of the named pairs, the gateway fences all others and reads the session's chains there, before
it refuses anything. A resume whose commands were all sequenced still fences only the named pairs.

**Tests:** `ResumeTest.shouldReturnTheAckOfACommandOnAPairThatTheCursorsOmit`.

**Cost and limits:** A resume with a command that was not sequenced costs as many fences as a login without state
(see [login generations](../login-generations.md)), and likewise waits while any pair has no owner.

The registry's record of used pairs has since [replaced the search and the declaration](complete-cursors-refuses-executed-order.md).
