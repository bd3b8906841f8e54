# A machine served plaintext with `tls` in its file

Found by an independent test of guards. A cluster that had run with `--insecure` was started without it, from a file that added `tls`
and also moved a replica. It served anyone.

**Cause.** The check for plaintext looked at the own file. The move then made the machine go back to its stored one.

**Fix.** The stored file gets the own file's `tls`, and the check is made last, on the file that runs.

**Test.** `TestTLSComesFromTheMachinesOwnFile`. Its first form moved replicas to machines that happened to get the same addresses, which counts as a take-over and not as a move.
