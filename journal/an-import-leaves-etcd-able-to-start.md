# An import leaves etcd able to start

**Problem.** [An etcd that is started again after an import](bugs/etcd-answers-after-an-import.md) serves old keys. [A review](nine-limits-checked.md) showed that etcd's API can prevent that, by leaving the cluster no quorum at its next start.
So we looked for an order of steps that uses this and keeps three rules:

- A call-off or a kill leaves a store in service.
- Nothing is lost, leased keys included.
- A member that restarts during the import does not take etcd down.

**Decision.** There is no such order, so the import is unchanged. The manual states the limit, and has a new last step that bars etcd from starting by way of its files.

## Why no order is safe

Call the change of members *disabling*.

1. Disabling is an entry in etcd's log, so it must come while a majority runs.
2. No shard may open while a member runs, because even one without a quorum serves serializable gets.
3. So every order is: disable, stop the members, see that all have stopped, open. The operator's step lies in the middle.
4. A start that calls the move off has the same data and flags as a start by mistake a month later. What defeats one defeats the other.
5. Undoing is a log entry too. It cannot commit once a majority has stopped, nor for a lone member from the moment of disabling.

From that point until the shards open, neither store serves, and no call can bring etcd back. If the move cannot go on, what is left is to change the members' flags or data by hand.
To disable after the opening means to run etcd beside open shards, which is the bug. To start it for that on a private port takes access to its machine, and with that there is a simpler way (below).

## What was tried

On etcd 3.7.4, once each unless the row says otherwise.

| Members | Change | Then | Result |
|---|---|---|---|
| 1 | Add a voter that does not exist | Nothing | `member remove`, `alarm disarm` and a linearizable get time out. A keep-alive gets no answer. A watch that requires a leader is canceled within about 4 s |
| 1 | Add a learner that does not exist | Restart | Serves the old key. etcd refuses to promote the learner |
| 1 | A dead peer URL | Restart | Serves the old key |
| 1 | `downgrade enable` | Restart | Serves the old key |
| 3 | Dead peer URLs | Restart one follower (three runs) | The other two serve. The follower does not. In a further run it came back once the URLs were restored |
| 3 | Dead peer URLs | Stop two, and start them again | No quorum. Restoring the URLs and `alarm disarm` time out. The third serves the old key to a serializable get |
| 3 | None | The same | Takes writes again |
| 3 | Dead peer URLs | Restart all, then one with `--force-new-cluster` | It serves, with its leased key. It is now the only member, and still has the dead URL. The other two do not serve |

So a lone member has no change that can be undone. We then made that change beside the real command, at the moment when it asks for etcd to be stopped:

| The command gets | As it is | With the extra voter |
|---|---|---|
| SIGINT | etcd took a write 38 ms later | The call-off gave up after 60 s. Neither store took a write in 20 s more |
| SIGKILL | etcd took a write 36 ms later | Neither store took a write in the 20 s that we tried |

**A wrong guess.** We expected a short loss of the network to end a cluster with dead URLs for good. After 8 s without loopback it took writes again.

## The best order, which only goes forward

Dismiss the stand-by, record in the shards that the copy is final, disable etcd, and let a repeated command open the shards without it. That would mend the kill, once somebody repeats the command. We did not build it, because it cannot mend these:

| One fault in the wait | Today | Going only forward |
|---|---|---|
| The script cannot stop a lone member | etcd is back in service after the minute, with nobody's help | No store until somebody reaches that machine |
| Two members stop, and the third's machine is silent | Start the two | etcd cannot return. To open is to risk old keys from the third, which is the bug |
| The new cluster loses a shard's quorum before any shard opens | Start etcd, and repeat the command or disarm the alarm | No store until that shard is repaired or etcd is rebuilt |
| The operator wants to stop, with a lone member or a majority down | Interrupt the command, and start the members | Rebuild etcd |

To rebuild is to force a new cluster on one member, mend its URL, and wipe and add each of the others. Kubernetes takes nodes for dead 40 or 50 s after the fence.
So the cure turns one ordinary fault, in any move, into an outage of the control plane. The bug needs both a retired etcd that is started and a client that was left on it, and it loses no write, since the fence stays up. That is why we judge the cure worse.

Auth is the one change that a restarted etcd lets us undo. It [was built, and lost leased keys in plain use](bugs/etcd-answers-after-an-import.md#the-lockout-built-and-undone).

## What the operator can do, and the command cannot

etcd refuses to start if its data directory has a folder named `proxy` beside `member`. That folder can be made after the shards have opened, so it has no window, and `rmdir` undoes it.
It also holds when a service manager or a restored manifest starts etcd. The command has no access to etcd's files, so this is a step in the manual, and no fix.

etcd 3.4.16, 3.5.21, 3.6.4 and 3.7.4 each exited with status 1, and served a leased key once the folder was gone. 3.7.4 did so with three members too.
The check is a remnant of etcd's old proxy mode, so a later release may drop it. The test would show that.

**Test.** `TestAnEtcdThatIsStartedAfterAnImportServesOldKeysUnlessItsFolderIsMarked` checks the step, and the way back with a leased key.
For a while it also demanded the old key, as if that were a proven limit. It is a trade, so the bug is open, and that one read is an expected failure again.
`TestAnImportThatEndsInItsWaitLeavesEtcdInService` holds the rule that disabling would break.
