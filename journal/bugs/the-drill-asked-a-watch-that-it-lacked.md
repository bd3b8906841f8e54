# The drill asked a watch that it did not have yet

**Found by** `TestAnHonestStoresGetsAreNeverBlamed`, which failed once on starved cores. That message was lost. With six copies on one core, two panicked.

**Cause.** When a pod's create timed out twice, the next try met a conflict, and read the pod from its watch, as a newer apiserver would. The watch begins only after the creates.
The test also expected every write to be answered within the drill's 5 s, however busy the machine.

**Fix.** A write reads from the store until there is a watch. The actors' tests give each call a minute more, and assert what they did before.

**Test.** `TestCreatesThatTimeOutAskNoWatch`.

**Cost.** None for the product.
