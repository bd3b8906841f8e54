# A leased key went 0.9 s late when two leaders lost their link

**Found by** an independent recorded check under partial partitions.

**Cause.** The holder's leader asks the lender's leader which leases have ended, and waited for that one until it had been silent for a second. Its order to forget them waited likewise, and held up the next sweep.

**Fix.** After 100 ms the list is asked of the followers, whose stale answers do no harm. Our first fix asked one, and the first case still had a key 609 ms late:
a cut between two machines also parts the follower on the holder's machine from its leader. The sweep goes on after 100 ms without the answer to its order, which is not cancelled:
on a network with a longer round trip, a cancelled one would never land.

**Cost.** While the link is cut, the same copies are ended again every 250 ms or so.

**Test.** `TestALeasedKeyGoesOnTimeWhenTwoLeadersAreCutApart`. Four keys went 720 to 915 ms late without the fix, and 53 to 252 ms with it, on a busy machine.
