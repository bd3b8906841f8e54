# After an import, etcd answers until it is stopped

**Found by** a [review of the import](../what-import-did-not-check.md). It confirms keep-alives that Keyspace does not count, and serves old keys to an apiserver that was missed.

**Cause.** The alarm stops only what passes through etcd's log.

**Tried**, on a fenced etcd 3.7.4:

| Attempt | Result |
|---|---|
| Revoke its leases | Refused by the alarm. Without the alarm it would delete their keys |
| Add a root user and turn Auth on | Reads and keep-alives are refused. An open watch stays open and silent. But `alarm disarm` is refused too |

Auth would trade this bug for two promises: that etcd's data can still be read, and that `etcdctl alarm disarm` is the way back. It also does nothing against clients that etcd already knows as users. So it was not built.
Stopping etcd, the last step of the move, has the same effect.

**Test.** `TestAClientThatStaysOnEtcdHearsOfNoChange`, marked as expected to fail.

**Tried again,** on a fenced etcd 3.7.4 of one member, with a watch of `etcdctl` open:

| Attempt | Linearizable get | Serializable get | Keep-alive | Open watch | Way back |
|---|---|---|---|---|---|
| Compact, to end watches | Served | Served | Confirmed | Stays | The alarm refuses the Compact |
| Remove the member | Served | Served | Confirmed | Stays | etcd refuses the removal |
| Add a voter that does not exist | Times out | Served | No answer | Ends | `alarm disarm` times out too |
| Turn Auth on | Refused | Refused | Refused | Stays, silent | `auth disable` with the password, then `alarm disarm` |

None ends all four. `NOSPACE` adds nothing, since by etcd's code alarms only wrap the applier, which neither a read nor a keep-alive passes.
Deleting the keys and leases would end the wrong answers, and the data to go back to.

So this is a proof only for as long as both promises stand. A read that an operator can make of etcd's data is one that a missed client can make, unless Auth tells them apart, and then the way back needs a password.
Auth is the part of a fix that is left to build, for etcds that have none. It would have to go on before the shards open, and be undone by a call-off and by the stand-by.

## How it ended

The shards now open only once etcd has stopped (`import_stop.go`). That keeps both promises, since etcd can be started again. The count of watchers, and the later run that reported it, are deleted.

- **What counts as stopped.** Silence does not, since a paused member wakes. The first draft took a refused connection for proof. But after SIGTERM etcd closes its listener first,
  and serves open streams until a timeout, keep-alives among them. So the import also holds a watch on each member, and waits for its end. That watch shows a write after a disarmed alarm too, which calls the cutover off.
- **Which members.** Each must answer at a named endpoint before the fence, so a proxy is refused.
- **How long.** A minute, which is what leases are given beyond their TTL. So every keep-alive that etcd confirms is honoured. After it the cutover is called off, and a kill in the wait has the stand-by lift the fence.
- **Rejected:** a record in the shards by which a second run opens them without etcd. It could not know that nobody had disarmed etcd between the runs.

**Cost.** The freeze includes the operator's stopping of etcd. A member that is down must be removed first. A command that is killed after etcd has stopped needs etcd started again.
Nothing keeps an operator or a service manager from starting etcd later.

**Tests.** `TestAClientThatStaysOnEtcdHearsOfNoChange`, `TestAWriteThatEtcdTakesBeforeItStopsCallsTheImportOff`, `TestAnImportThatEndsInItsWaitLeavesEtcdInService`, `TestAnImportRefusesAProxyWhoseMembersItCouldNotSeeStop`.

## An etcd that is started again

**A limit in the manual.** It takes no write, but serves old keys and confirms keep-alives. The proof below is wrong, since it passes over the quorum. [The cure that this allows is worse than the bug](../an-import-leaves-etcd-able-to-start.md).

**The first proof.** After the command has ended, only what it left in etcd's data can act. It has etcd's API and no access to the files.
By that API it can change keys, leases, alarms, members and Auth. A serializable get depends on two of those, the keys and Auth, as the tables above found by trial.

- Deleting the keys gives a forgotten client an empty store, which is a worse answer, and removes the way back.
- Auth refuses a client that is no user. It lets through an etcd's own users, and any certificate named `root`. For the others it makes the way back depend on a password from a command that may have died,
  and it would have to go on before etcd stops, so every call-off would need it too. An open watch stays silent even so.

**An independent review.** The conclusion holds for an etcd with its own users. The argument passes over members, since a removed one stops serving, but the last cannot be removed.
For an etcd without Auth, as kubeadm's is, it is a choice and no proof: no watch is open after a restart, so Auth would refuse the forgotten clients. To build it, save the password beside the cluster file before Auth goes on, and have every call-off and the stand-by turn it off.

## The lockout: built, and undone

Before it asked for etcd to be stopped, the import added `root` with a fixed password, and turned Auth on. A call-off, the stand-by and a rerun undid that. Commit f3ff5609 has the code.
A restarted etcd 3.7.4 then refused gets, keep-alives and watches, and all our tests passed. But we had changed one of them to avoid the lockout, and so hid the first of an independent tester's finds:

| Find | Takes |
|---|---|
| Keep-alives are refused during the wait, so a call-off after 15 s had deleted the keys of a renewed 10 s lease | Plain use |
| Four of six current watchers were cancelled when the members stopped 0.3 s apart. 22ef8551 kept all six | Plain use |
| An apiserver answered reads and `/livez` with 500 during the wait | Plain use |
| Auth stayed on after a call-off, and neither store served | `alarm disarm` on 3.5 or 3.6 |
| An export cut over into a locked etcd | Emptying the old one for it |
| A restarted 3.4, 3.5 or 3.6 still renewed revoked leases | The old bug |
| `root` stayed behind | A signal during UserAdd |

The first three follow from the design: Auth must be on while etcd still runs, and its clients are still there then. They lose data in plain use, where the old bug needs an operator to start a retired etcd. So we undid it.
