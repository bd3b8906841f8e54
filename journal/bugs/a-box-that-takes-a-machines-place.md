# A machine kept its rights if another took its address or name (partly open)

**Found by** a reading of the manual, which admitted it.

**How it showed.** We wiped `a`, gave its address to a new machine `d` with its own certificate, and ran `apply`. It exited 0 and said nothing. A minute later the certificate of `a` was still let in.

**Cause.** That change is a renaming, so no machine departs, and only a departure shut a name out. A renamed machine may keep its certificate, so its old name cannot simply be listed.

**The first fix, which we undid.** One rule: a name that a machine no longer presents is shut out, unless a member has or presents it. A renamed machine inherits the record of its old name, so the rule covers it.
It also covers a new box under the old name, where certificates are named after hosts.

**A failure on the way.** The first fix failed two runs in ten. By reading, the new box had answered at the old address, and was recorded under the old name before the renaming, which left nothing to compare.
A model of that order showed it. A renaming now shuts the old name out at once if the record has another.

**Why it was undone.** A second tester showed that it was worse than the bug. Machines that went back to certificates of their earlier names were all shut out, which stopped the cluster with no way in.
And once machines got certificates of their own, an apiserver that had shared theirs lost the store within 4 s. No command had been run in either case.

**Fix.** Only a command takes a right away. A renaming shuts the old name out if the catalog has heard the new name's certificate at that address. In every other case `apply` says that the old key stays good.

**Open.** The old key stays good if the box is started only after the renaming, or its certificate is not named after it. A new box with a certificate of the *same* name, as `keyspace certs` makes for a reused name, leaves the old key good too. `apply` now says so if the machine's address or name changes. With the same address no command runs.
Only a list of keys could tell the two apart. We did not build it: a renewal looks the same as a new box, so each would revoke the key before it, and a machine that went back to its last certificate would be locked out.
Nothing can be known, either, of a certificate that was last presented before the catalog kept such names.

**Tests.** `TestAMachineWhoseAddressAnotherTakesIsShutOut`, `TestARenamedMachinesOldNameIsShutOutIfItPresentsItsNewOne` and `TestAChangeOfCertificateShutsNothingOut`. `TestAMachineWhoseNameAnotherTakesIsShutOut` expects the open case, and requires the message.

**Cost.** None.
