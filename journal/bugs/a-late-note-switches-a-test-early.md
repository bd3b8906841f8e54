# A late note switched a test's stripes too early

**Found by** two failures of `TestANewStripeThatIsLostAtTheSwitchCopiesFromTheOldOnes` on busy cores.

**How it showed.** Reads failed with `no leader` during the set-up. The logs showed that two new stripes had already taken over their keys, and the third had no quorum.

**Cause.** The test took two disks from a new stripe, overwrote that stripe's note in the ordering group, and lifted the alarm that held the switch.
But if the survivor had led, its last round was waiting for the ordering group, which was down too. Its note could then follow the test's, and the shard switched.

**Wrong guess.** The first failure was put down to old stripes that were still electing. A wait for them only made the test fail later.

**Fix.** The test holds the switch with a fence around unused keys until it has made its writes. No note overrules a fence. The faults, writes and assertions are the same.

**Not changed.** The late note is true, and `recover` finishes such a switch. A mirror could check that it still leads before it sends a note, which would spare some outages.
That was not tried, and would not mend the test, since a note that has been sent can be late too.

**Test.** To force the race, a copy of the test paused a leading survivor until the alarm was lifted. The old set-up failed in 2 runs of 4, with the same logs. The new one passed 5 of 5.

**Cost.** None, since only the test changed.
