# One power cut made replicas set their whole log aside

**Found by** an independent test of disks.

**How it showed.** With a critical shard on the same disk and large values, a power cut left `a write that may have been synced is unreadable` on up to all three replicas at once.

**Cause.** The pacer cut a log's write after any number of bytes, pushed that piece and slept. The reader knew only whole and blank sectors, so half a sector was damage.
The simulation wrote without the pacer.

**Fix.** Each piece now ends with a page of the file. And since disks that 29af93a tore exist, a sector that starts with the expected write's number and stops short is a tear

- in any segment, if the write's last sector is missing, which shows that the write never ended;
- otherwise only in a segment of format 1 or 2, and at least 64 KiB into the write, which was the smallest step.

**A wrong start.** The first proposal took any last sector that ends in zeros for torn. But nearly every write ends in zeros, so a flipped bit in an acknowledged write would have been dropped in silence.
No checksum can tell the two apart, since four unknown bytes can give any sum. What is left: after a reboot, damage to a last write of over 64 KiB that an older build made can pass for a tear.
The replica is then like an old copy, and still waits for its peers.

**Tests.** `TestAPacedWriteIsCutOnlyBetweenSectors`, `TestAWriteThatWasCutInsideASectorIsDropped` (every byte, three shapes) and `TestASpoiltEndOfAWholeWriteIsDamage`.
The simulation now writes through the pacer and the reserve; before the fix, 3 of its default seeds reported a loss.

**Cost.** A step may be up to 4 KiB larger.
