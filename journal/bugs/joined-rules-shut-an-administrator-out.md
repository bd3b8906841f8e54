# Joined rules shut an administrator out, and a restore let one in

**Found by** an independent tester, in the code that lets a rule take a role away. No release had either bug.

**How they showed.** The rules listed the allowed clients, and ended in `{deny: true}`. After a restore with the machines' older files they had `{identity: operator, deny: true}`, which nobody wrote, and the only administrator was refused.
In the other case, a restore into a file that lacked such a rule was accepted, and the administrator who had been shut out took a backup.

**Cause.** One form of rule gained a second meaning, and the code that joins and compares rules knew only the first. Joining narrowed `{deny: true}` to an identity, which gives that form.
A restore and an extract compared only what clients may do, and there the list denied her already. Callers had to remember a second comparison, and two did not.

**Fix.** A narrowed denial lists its verbs, unless the rule that it came from took the role away. One comparison, `OpenedBy`, covers both kinds of port, and the one for the admin ports alone is gone.

**Tests.** `TestJoinedRulesShutOutJustThoseThatEitherDoes` and `TestARestoreKeepsTheBackupsProtection` failed without it.

**Cost.** None on any request's path.
