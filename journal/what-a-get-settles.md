# What a get settles

## The choice

The manual promises that [any linearizable read settles every timed-out write](exactly-once-and-settled-writes.md) of its shard. So a get waits while the leader recalls each writing router, and then for
the commit of all that they sent. A narrower promise would be enough for Kubernetes: a read settles only the writes to the keys that it reads. We expected that to make gets much quicker.

## Both, measured

The commit "Try gets that settle only their own keys" has the narrow design behind a switch. A get recalls nobody. The leader notes the key and a stamp, sends that stamp to the routers, and
refuses a later write of the key whose client has not been heard from since. Unless the key has an uncommitted write, the get waits only for a quorum to confirm the leader.

| Three runs each, in turn | Any read settles all | Only its own keys |
|---|---|---|
| 25,000 events/s on three busy cores: CPU for each, µs | 79, 78, 75 | 83, 81, 78 |
| The get's median, ms | 8.9, 8.4, 7.1 | 14.8, 11.9, 5.8 |
| The p99 of get and swap, ms | 49, 76, 43 | 143, 69, 42 |
| The whole rollout on the rig, stored a second | 78,000, 12,000, 95,000 | 9,000, 78,000, 100,000 |

The host withheld 2 to 18 of the rig's cores, so its row shows only that there is no large gain. The narrow design also had the bug below in those three runs.

We think that it gains nothing because the waits only move. The get still needs a round of the quorum, which no longer rides a commit. And the swap now waits for the ping that the get was spared.

## The decision

We keep the promise. The next commit removes the other design.

## A mistake

The first narrow build gave thousands of wrong answers, which the drill caught. A router gathers the leader's answers while they still point into its read buffer, and the new frame for
stamps did not hand them over first. Every kind of frame on that connection must.
