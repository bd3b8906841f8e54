# A router never came home once a shard was over half full

**Found by** an independent tester. After its machine returned, a router stayed at an address that no client knew, and `status` said nothing.

**Cause.** The machine's budget rose while the router was away, so the check for room refused the return. Healing took any refusal as final, and forgot the home. It did the same for replicas.

**Fix.** A router's return is not refused for room, since it restores the operator's layout. Any other refusal keeps the home, is tried again, and shows in `status`.

**Cost.** A shard that grew into the router's memory meanwhile can be at its budget when the router returns. Not measured.

**Test.** `TestAHomeWithNoRoomGetsItsRoutersAtOnceAndItsReplicasLater`.
