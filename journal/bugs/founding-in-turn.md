# Founding one machine after another left a new cluster down

**Found by** an independent test of the operator's tools. The services were started before their `init` files were there, and the operator added those in turn. The cluster stayed down with "acknowledged writes may be gone".

**Cause.** The first founder confirmed the others' new directories. Their replicas started as ones that have lost their data, and the directories then counted as used.

**Fix.** A new directory stays new, and says that it needs `--init`, while a replica answers that holds only its founding and none that has gone further. That holds at generation 0, and not after a restore.
A first version also wanted every machine to answer. It failed its test, since one of them is being restarted.

**Test.** `TestMachinesThatWereStartedWithoutInitCanBeFoundedInTurn`.

**Limit**, by reading. A machine that asks in the moment between the first founder's start and that of its replicas is still confirmed. `keyspace recover` mends that, and nothing has been written yet.
