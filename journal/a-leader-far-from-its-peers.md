# A leader far from its peers

One machine 40 ms from the rest kept leading, since its disk and its apply loop were as quick as any. The median get of its whole shard took 159 ms.

A leader cannot tell this from a network that is slow for all, where a handover would only cost an election. So each replica says, in every message, how long its own
round trip to a quorum is. A leader hands over if its trip is 15 ms or more, and four times another's. Leadership is not spread back to such a replica either.

| Where the round trip could come from | Verdict |
|---|---|
| The time that commits take | Followers do not have it, and it includes disks and load |
| The kernel's least round trip | Load cannot raise it, but it forgets only after five minutes |
| The kernel's smoothed round trip, less twice its deviation, and the least of that over 3 to 6 s | Kept. Followers already ping each other every second, so it needs no packet |

I first meant to make it an illness. But a follower in another region is not sick, and `status` would have said so for ever.

With 40 ms added to a running leader's machine under 500 events/s, it handed over in about 5 s, and the median get fell to 1.6 ms.
The danger is a leader whose own flood fills its link. The rollout with encrypted values does that, and in one run of 15 s on a rig of four cores it moved no leader.
Only Linux gives these figures, so elsewhere a far leader stays.
