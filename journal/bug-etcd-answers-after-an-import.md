# After an import, etcd answers until it is stopped

**Found by** a [review of the import](what-import-did-not-check.md). It confirms keep-alives that Keyspace does not count, and serves old keys to an apiserver that was missed. **Still open.**

**Cause.** The alarm stops only what passes through etcd's log.

**Tried**, on a fenced etcd 3.7.4:

| Attempt | Result |
|---|---|
| Revoke its leases | Refused by the alarm. Without the alarm it would delete their keys |
| Add a root user and turn Auth on | Reads and keep-alives are refused. An open watch stays open and silent. But `alarm disarm` is refused too |

Auth would trade this bug for two promises: that etcd's data can still be read, and that `etcdctl alarm disarm` is the way back. It also does nothing against clients that etcd already knows as users. So it was not built.
Stopping etcd, the last step of the move, has the same effect.

**Test.** `TestAClientThatStaysOnEtcdHearsOfNoChange`, marked as expected to fail.

**A second reading,** of etcd 3.7.4's code, with nothing run. Alarms only wrap the applier, and neither a read nor a keep-alive passes through it, so `NOSPACE` adds nothing.
Adding voters that do not exist, or removing members, would end keep-alives and linearizable reads by ending the quorum. But `alarm disarm` needs that quorum too, and serializable reads and watches would go on.
Deleting the keys and leases would end the wrong answers, and the data to go back to.

So this is a proof only for as long as both promises stand. A read that an operator can make of etcd's data is one that a missed client can make, unless Auth tells them apart, and then the way back needs a password.
