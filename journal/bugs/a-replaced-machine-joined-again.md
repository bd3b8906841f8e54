# A replaced machine added itself again

**Found by** an independent tester. A machine whose command has `--join` booted after `replace-machine`, joined, and got replicas.

**Cause.** `--join` acted at every start, whenever the catalog lacked the machine.

**Fix.** A directory that has been a member of this catalog, or a used one whose name the catalog has removed, does not add itself. It runs nothing, as without `--join`. A new directory may still take the name.

**Cost.** To bring such a machine back takes `apply`, or an empty directory.

**Test.** `TestAReplacedMachineDoesNotJoinAgain`.
