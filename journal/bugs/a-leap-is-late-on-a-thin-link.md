# On a thin link, a follower's leap comes late

**Open.** Found by an independent tester. It costs only time, and fa530fa4 stalls too.

**Seen.** A follower that was far behind had a link of 10 to 30 Mbit/s, and the other follower was killed. The manual says that it then takes new entries at once. After 9 of 10 kills no write succeeded for 10.6 s to over 25 s. At 2 Gbit/s the first took 10 ms.
Once, under a new leader, a second leap took 23.8 s where the first had taken 1.9.

**Cause,** not traced. The offer of the leap probably waits behind the 16 MiB that are in flight. That does not explain the last case.

Nothing has been tried, and it has no test.
