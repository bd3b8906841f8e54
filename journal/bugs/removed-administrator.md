# A removed administrator stayed one

Found by independent tests of guards and of changes. A name was taken out of `tls.admins`. `apply` exited 0, every machine
was restarted from an edited file, and the holder could still back up and restart the cluster.

**Cause.** A push drops the whole `tls` section, and a machine whose own file is of an older generation dropped that file whole, `tls` included.

**Fix.** Wherever the stored file wins at a start, it gets the own file's `tls` (`WithTLSOf`). An own file with no `tls` turns nothing off.
`apply` refuses a file that lacks a name to which an answering machine gives a role, and says to edit and restart there. A name that only the
file has is mentioned and not refused, so that one file can always be made to pass while machines differ.

Pushing the lists was not tried: the processes that check them would all have to restart, and a machine that was pushed a
wrong `peers` could not be reached to mend it. `apply` cannot see the roles of a machine that does not answer.

**Test.** `TestARemovedAdministratorIsNone`. **Cost.** A file whose lists lag the machines' must be brought up to date before any `apply`.
