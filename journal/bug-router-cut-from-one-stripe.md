# A router that cannot reach one stripe fails the gets of all

**Open.** It came with [the fix that has a get settle every stripe](bug-read-of-one-stripe-settles-no-other.md).

**Found by** an independent test of that fix.

**How it shows.** A router's machine is cut from all three machines of one stripe, which still reports to the ordering group. 6 of 6 linearizable gets of another stripe's key ended with `no leader` after 7 s,
while puts of that key succeeded. Before that fix they took about 10 ms. A cut from the stripe's leader alone costs one pause of 1.4 s.

**Cause.** A get needs each stripe to answer or to be excluded, and the ordering group does not exclude one that reports.

**Options**, none of them built:

| Option | Why not |
|---|---|
| Answer without that stripe | Its timed-out writes could then follow the get, which is the wrong answer that the fix removed |
| Exclude it although it reports | Each get through that router would make a healthy stripe skip its writes, for the clients of every router |
| Fail at once | The router would also fail gets whenever a stripe is merely slow |
| Have the ordering group ask the stripe to settle, and then answer the router | The likely fix, but a new step in the protocol, with no time left to test it |

**Test.** `TestAGetGoesOnWhileAnotherStripeIsOutOfReach` shows it, as a known bug, with stand-ins for the groups.
