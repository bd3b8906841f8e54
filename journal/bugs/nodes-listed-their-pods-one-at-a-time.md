# Nodes listed their pods one at a time

**How it showed.** While 60,000 nodes registered, 17 of the drill's 30 parts ended, each at a node that could not list its pods for two minutes. One part had ended so in an earlier run.

**Wrong guess.** That earlier one was put down to the gate for arrivals, which was at its fewest seats just then. That gate was reworked, and this came back far worse.

**Cause.** Two gateways had one list under way and about 100 waiting, for over two minutes, and refused ten a second. [The gate for lists](../lists-by-cost.md) takes a read that is slow to begin for one that looks through much.
A watch with initial events does not begin until its apiserver's cache is current, and that took a second while pods were starting. So the nodes' own pods weighed as much as a list of all pods, of which one user gets one at a time.
Wide reads also go to the gateway's own apiserver. If that was the late one, no quick answer could ever correct the cost. That last step is by the code: which apiserver was late was not recorded.

**Fix.** An apiserver takes one node's pods from an index of its cache, so their time says nothing about their cost. They now weigh by their bytes alone, and go to any apiserver. Forms that may read the store are judged as before.

**Test.** `TestALateCacheDoesNotMakeNodesListTheirPodsOneAtATime` has 32 under way, where it had one.

**What is left.** Another shape can be caught in the same way behind a slow apiserver, though only one user's reads of one resource wait for it.
