# Repeating a finished split made another split's fence last

**Found by** an independent test of moves. One split was killed in its freeze, and an earlier, finished split of the same shard was repeated. The first one's prefix was still fenced 35 s later.

**Cause.** A split's last step lifted its own fence even if that was gone. A shard has one [lapse](a-kill-in-the-freeze.md), and every step of fencing sets or clears it.

**Fix.** A split whose fence is gone takes no such step. No split can begin while an earlier one's fence stands, so the two never meet. The log's rules are unchanged.

**Test.** `TestRepeatingASplitLeavesTheLapseOfAnother`.
