# An authority expired with no warning

Found by an independent test of upgrades. With 17 s left to the authority, `certs --renew` wrote certificates for two years, and the alert's metric gave 729 days.

**Cause.** Both looked at the machine's certificate alone.

**Fix.** The metric is the earliest end in the verified chain, or in the one that lasts longest if there are several. `certs` cuts certificates to the authority's end
and says so, and refuses an authority that has ended. Another authority in the bundle, which signs only for clients, is not watched.

**Test.** `TestTheEndOfAnAuthorityIsAnnounced`.
