# Routers that came before the replicas kept their priority

**Found by** an independent test of the operator's tools.

**How it showed.** After `replace-machine`, the new machine's event router ran at niceness 0 beside a lease replica, until its next restart. The effect on renewals was not measured.

**Cause.** A process steps back only on a machine that has a replica, and it decided that once, at its start. A change moves the routers first.
Likewise a bulk replica stayed at +10 when later arrivals crowded its machine.

**Fix.** A process looks again at each new cluster file, and lowers its own priority. Nothing restarts for it.
It never raises it, which only root could, so the routers of a machine that has lost its last replica stay as they were until they restart.

**Test.** `TestRoutersGiveWayOnceTheirMachineGetsAReplica`.
