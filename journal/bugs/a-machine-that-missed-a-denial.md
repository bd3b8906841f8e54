# A machine that missed a `deny` went on letting the client in

**Found by** an independent test of changes, with a machine that was paused during `apply`, and with one that returned after it had been replaced.

**Cause.** A machine stopped asking once its peers had answered, and one that the later file lacked ran its old one.

**Fix.** Every machine asks every 2 s, and acts on the answer unless a command holds its lock. It fetches only a later file, and one without replicas asks three machines in turn.
Learning restarts only routers whose settings changed. A machine that the cluster has dropped stops all its processes, and keeps their files.
A restore disregards the generations that it hears at its start, or machines that have yet to be restored would teach it the abandoned layout.

**Test.** `TestAMachineThatMissedADenialStopsLettingClientsIn`. `TestReplaceAMachineThatComesBack` now wakes the old replicas without their supervisor, which would stop them before their peers had to refuse them.

**Cost.** A few small requests from each machine every 2 s. A machine that wakes has its old rules for about that long.
