# A grace period cancelled the orders of a running login

**Found by** `beacon simulate --seed 286` at a949b2ea. An owner that was cut off from a gateway journaled `GATEWAY_LOST`. One session had logged in with a grace period, but had sent that pair
nothing, so the entry did not end its login. It did start the deadline. The session then placed orders through the next owner, and `SESSION_TIMEOUT` cancelled them as `DISCONNECTED`.

**Cause.** The written rule started the deadline for every session of that gateway, so the matcher and both reference matchers agreed.

**Fix.** Such a session has no order to protect, and its deadline stays stopped. Its next command sets the flag again, with the same period. Rules 4 were not released, so they were changed in place.
