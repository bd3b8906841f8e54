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

**Open.** It takes no write, but serves old keys and confirms keep-alives. `TestAnEtcdThatIsStartedAgainAfterAnImportServesNoOldKey` shows it.

**Why no import can prevent it.** After the command has ended, only what it left in etcd's data can act. It has etcd's API and no access to the files.
By that API it can change keys, leases, alarms, members and Auth. A serializable get depends on two of those, the keys and Auth, as the tables above found by trial.

- Deleting the keys gives a forgotten client an empty store, which is a worse answer, and removes the way back.
- Auth refuses a client that is no user. It lets through an etcd's own users, and any certificate named `root`. For the others it makes the way back depend on a password from a command that may have died,
  and it would have to go on before etcd stops, so every call-off would need it too. An open watch stays silent even so.

**An independent review.** The conclusion holds for an etcd with its own users. The argument passes over members, since a removed one stops serving, but the last cannot be removed.
For an etcd without Auth, as kubeadm's is, it is a choice and no proof: no watch is open after a restart, so Auth would refuse the forgotten clients. To build it, save the password beside the cluster file before Auth goes on, and have every call-off and the stand-by turn it off.

## The lockout

**Fixed** for an etcd with no users of its own (`import_lockout.go`). Before it asks for etcd to be stopped, the import adds `root` and turns Auth on. A call-off, the stand-by and a rerun undo that before they lift the fence.

- **The password is fixed, and in the manual.** That answers the objection above: no file can be lost. It keeps out forgotten clients, and need not keep out anybody else, since whoever can present it had every right before.
- **A role with no rights marks `root` as the import's,** since no password can be tried while Auth is off. Any other user, or Auth with another password, means that the etcd's own are left alone.
- **Undoing deletes `root`,** so an AuthEnable that etcd runs late fails.
- **The stand-by acts only while its own alarm is up.** It used to disarm blindly, which would now have ended a later run's lockout.
- **A wrong guess.** The first draft waited for every member to turn Auth on, lest one be started alone. One member of three, started alone, answered no serializable get at all, so the wait is gone.

**Tests.** `TestAnEtcdThatIsStartedAgainAfterAnImportServesNoOldKey` got the old key before, and now sees both kinds of get, a keep-alive and a watch refused. It then takes the way back.
Also `TestALockoutThatComesAfterItsCallOffLocksNobodyOut` and `TestARerunEndsTheLockoutOfAnImportWhoseMachineIsLost`.
With a script, on three members of 3.7.4 with client certificates: an interrupt, a kill, a kill of both processes, a whole move and the way back; and a move from an etcd with its own Auth. No older etcd was tried.

**Cost.** The way back has three more commands, and reading the old etcd needs the password. While the command waits for the stop, etcd refuses reads and keep-alives too, so a short lease can run out in a cutover that is then called off.
The rehearsal with real apiservers froze writes for 248 ms in all.

**Still open** for an etcd with its own users (`TestAnEtcdWithItsOwnUsersServesNoOldKeyAfterAnImport`). Its `root` can be neither deleted nor stripped of its role while Auth is on, and a certificate with that name needs no password.
Other users could lose their roles, if the import kept a record of them for the way back. That is not built.
By reading, a UserAdd that etcd runs after a call-off has ended leaves a `root` with no role and no mark. The next import takes it for the etcd's own, and says so.
