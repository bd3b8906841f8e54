# A paused follower of etcd failed an export

**Found by** an independent test of clients. One follower of three was paused for 8 s. Live leases of 5 s ran out in etcd, and the export ended with `requested lease not found`.

**Cause.** Renewals went to each member in turn, and waited there for up to a minute.

**Fix** (`export_leases.go`). A renewal also goes to the next member whenever a sixth of the TTL, or a second, brings no answer. The first answer counts, so a slow etcd is not cut short.
Renewals also begin before the grant is answered, since a member may pause once it has passed that on. The same pause then ended in a cutover.

**Cost.** One more connection for each endpoint. An etcd that is slow everywhere gets each renewal once for each endpoint.

**Limit.** Other calls still wait for the paused member. If one of them times out, the run fails and can be repeated.

**Test.** `TestAnExportKeepsLeasesAliveThoughAMemberDoesNotAnswer`, which fails on a build of 1b3e25a.
