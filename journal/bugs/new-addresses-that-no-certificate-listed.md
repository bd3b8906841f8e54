# New addresses were healthy, and no client could use them

**Fixed.**

**Found by** an independent tester.

**How it showed.** Machines got new addresses by the manual's steps. `apply` exited 0 and `status` showed all well, but every client refused the routers' certificates.

**Cause.** The steps left out `keyspace certs`. Machines check each other's names and not their addresses, so nothing in the cluster noticed.

**Fix.** A router reports the endpoints that its certificate does not list. `status` names them, and a command that gives a router such an endpoint fails. The manual has the step.
A machine still starts with such a certificate, since its clients may use a name that the file does not know.

**Test.** `TestAnEndpointThatNoCertificateListsIsReported`.

**Cost.** `status --json` has a new field, `uncertified`.
