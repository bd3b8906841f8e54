# One follower's slow link held a bulk shard to a tenth of its rate

**Found by** an independent test of floods. With 40 Mbit/s into the follower that relays, the shard fell from 20,000 events a second to 2,100, for as long as the link was slow.

**Cause.** A relay kept its role while it acknowledged anything every 100 ms, so both followers went at its speed.

**A guess that the figures ruled out** was to judge by the age of the oldest unacknowledged append, against those 100 ms. The shard's credit shrinks until delays are short again:
a quiet writer's median was 60 ms throughout. A slow relay then looks like any busy shard, and only a trial tells them apart.

**Fix.** A relay whose acknowledgements have each taken 25 ms, for 250 ms, is left out for 250 ms, once in 5 s at most. If it was the cause, the other follower pulls ahead,
and a slow follower does not take the role for one that is ahead of it. In five runs on a busy machine, three with the relay slow and two with the other follower, the shard stored 15,700 to 20,000 a second.

**Tests.** `TestASlowFollowerLosesTheRelayThoughItKeepsAcknowledging`, and two beside it for what must not change.

**Cost.** While acknowledgements are slow for another reason, the leader sends the log twice for a twentieth of the time. That is from the unit test's model, and was not measured on a full link.
Leaving the relay out for a second, as first tried, made it a fifth.

**Left.** In those runs `status` named the slow follower at the first look in four of five, and at no later one.
