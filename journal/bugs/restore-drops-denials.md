# A restore dropped denials

Found by an independent test of backups, in three ways.

**Cause.** The check asked only whether any rule denied. A backup saved the caller's rules and not the running ones. A backup's later layout replaced the file's rules too.

**Fix.** A backup asks routers and supervisors for the rules in force (`GET /rules`), and saves rules that deny whatever any of them does. A restore is refused
if it allows a request that those deny. With the backup's layout, the denials of both files hold.

If no router or supervisor answers, as on an earlier build, the caller's rules are saved as before.

**Test.** `TestARestoreLiftsNoDenial`.
