# Two dead machines of five could not be replaced at new addresses

**Found by** an independent test of the operator's tools. The two had held most of a three-replica shard. `apply` refused for the five-replica lease shard, and `recover` because only one replica answered.

**Cause.** A replica could start empty at a new address only while all others of its shard voted, so each of the two blocked the other.

**Fix.** Replicas that are down, and whose machines have new directories, go together while the shard commits without them, as in a move. One that still votes at its old address needs all others, as before.

**Test.** `TestTwoDeadMachinesOfFiveAreReplacedAtNewAddresses`.

The same test saw `apply` [name a replica as left out](apply-leaves-out-a-replica-that-it-started.md) that it had just started.
