# `apply` could not finish an edit of lanes

**Found by** an independent test of changes. A new router got a port that an old one was to give up. The command waited for it before it restarted the old one, at every run.

**Fix.** Routers that do not answer are restarted last. A replica or a running router that would take such a port is refused before anything changes, since two could wait for each other.
Refusing every such file was dropped: `keyspace plan` chooses those ports itself.

**Test.** `TestANewRouterTakesAPortThatAnotherGivesUp`, `TestOnlyANewRouterMayWaitForAPort`.
