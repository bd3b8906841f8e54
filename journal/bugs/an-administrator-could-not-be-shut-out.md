# An administrator that `keyspace certs` had made could not be shut out

**Fixed.**

**Found by** an independent tester, from reading.

**How it showed.** The manual said to deny the name and to take its role away. The role is in the certificate, so no edit did that, and the holder kept every admin port, which gives whole shards.

**Cause.** Rules did not reach the admin ports, and nothing else could take a certificate's role.

**Fix.** A rule that denies a name, with no verb or prefix, leaves an administrator or monitor of that name with a client's role, on every port. Its open connections end. `apply` refuses such a rule for its own certificate, and fails unless every machine has it.

A new list in the cluster file was the other option. Rules already reach every machine, survive restores, and cannot be lifted by the way, and the last release can read a file that has them.
A first version let an earlier exception for that name keep the role. Merging two sets of rules then had to put the denial first, which denied more than either set, as `TestComparisonsAgreeWithWhatRulesDeny` showed.

**Test.** `TestARuleThatDeniesAnAdministratorEverythingShutsItOut`.

**Cost.** A file that kept an administrator off the etcd API in this way must now list the verbs. With such a rule, `apply` needs every machine, and not only those with routers.
