# After `recover --catalog`, supervisors took the operator's current file for an old one

**Found by** an independent tester of [the fix that caused it](a-shards-recovery-rolls-the-catalog-back.md).

**How it showed.** Until the next `apply`, a machine ignored its new address, and a restore at new addresses started at the backup's.

**Cause.** The recovery makes the generation leap. Commands allowed for that, but a supervisor that starts compared bare generations.

**Fix.** A machine saves the leap in `host.json`, and compares by it. A backup's layout has the generation from before the leap, so its format is the same.

**Tests.** `TestAMachineGetsANewAddressAfterTheCatalogIsRecovered`, `TestARestoreGoesByTheOperatorsFileAfterTheCatalogIsRecovered`.

**Cost.** Not measured.
