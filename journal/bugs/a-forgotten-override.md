# An import with a forgotten override left a resource behind

**Found by** a [review of the manual's caveats](../caveats-that-admitted-harm.md). Only four resources were looked for.

**Fix.** Where the apiservers are pods, as under kubeadm, their flags are in etcd. The import reads the overrides there, and refuses one that it was not given, even if the main etcd has old keys of that resource.
It also expects what every apiserver creates, and what a cluster with a controller manager has, Secrets among them.

**Still open** for a rarer resource, where the apiservers are no such pods. No check of etcd can close it: a control plane that has no CronJobs and one that keeps them elsewhere leave the same keys in the etcd that was named.
Refusing every empty resource was rejected, since most clusters have dozens, and the operator would paste the list back unread.

**Tests.** `TestAnOverrideInAnApiserversPodMustBeNamed`, and `TestAClusterInUseMustHaveItsUsualResources`, which also shows what is open.

**Cost.** A control plane that really has no Secrets or Deployments needs them in `--empty`.

**A second reading.** It is a proof for a command that reads only the etcds that it is given: the two control planes give it the same input, and need different answers.
It does not cover one that also asks the apiservers. That would need their credentials, and was not tried.

## Other objects as evidence

The proof holds only for a resource that nothing in the named etcd refers to. The worst cases are referred to: with the StatefulSets left behind, the garbage collector would delete their pods.

**Fix** (`import_dependents.go`). If there is no CronJob, DaemonSet, Job, StatefulSet or PersistentVolume, the import reads the objects that would depend on one: Jobs, ControllerRevisions, Pods and claims.
An owner reference or a bound claim makes it refuse. That comes before the copy, so the same cluster takes the corrected command.
With the apiservers and controller manager of Kubernetes 1.34, it named each of the five when its etcd was left out, and passed with the overrides given.

**Test.** `TestAResourceThatOtherObjectsDependOnMustBeThere`, which fails without it.

**Cost.** One more reading of the Pods in a cluster with no Job, and likewise for the others. A refusal while the last Job's pods are still being deleted, which a repeat or `--empty` ends.

**Still open** for what nothing refers to, such as NetworkPolicies or a CronJob with no Job. Also where the dependents are encrypted, stored as JSON or in the forgotten etcd too, or the main etcd has old keys of the resource.

An independent review then left the ControllerRevisions in the forgotten etcd too. The import cut over, and the garbage collector deleted the StatefulSet's pod.
Now a pod of a DaemonSet or StatefulSet shows that ControllerRevisions exist, and those show their owner once they are named. That costs a reading of the Pods only in a cluster with no ControllerRevision.
The test has a case for each row of the table.

**Rejected,** without being built.

- Looking for DaemonSets and StatefulSets in the Pods: every cluster with no StatefulSet would read them once more.
- ReplicationControllers as owners: few clusters have one, so nearly every import would read its Pods once more.
- Events: they outlive their objects by an hour.
- etcd's watchers: an apiserver watches each resource in the etcd that holds it, but the metrics give only their number.

## How it ended

Three rounds of guessing each left a case, and Kubernetes 1.38 compresses the values that two of them read. All of it is deleted, with `--empty`.
An import of any key under the etcd prefix now needs the apiservers' own `--etcd-servers-overrides`, or `none`, and an `--override` for each item in it (`import_overrides.go`).
An empty value is refused, since an unset shell variable gives one. Comparing the apiservers' counts of objects was the other choice. It needs their credentials, and was not built.

**Cost.** An operator who says `none` falsely is believed, also where the guesses would have objected.

**Test.** `TestAnImportNeedsTheApiserversOverrides` replaces those above.

## A false `none`

**Found by** a review of the known issues. The operator's word stays the rule, but two signs now overrule it (`import_evidence.go`).

- A pod of kube-apiserver has an item in its flag that no `--override` covers, and whose resource has no key in the main etcd and is not custom.
- A control plane that has run has Nodes, and no Lease at all.

A lack of Events is no sign, since they expire within an hour. An encrypted or compressed pod shows nothing.

**Test.** `TestAnImportRefusesAFlagThatEtcdShowsToBeWrong`, which fails without it. **Cost.** A few small reads, also in the freeze. It was not measured.

**Still open** where the apiservers are not pods. Take two control planes that differ only in that one has no CronJob, and the other keeps one with no Job in a second etcd.
The named etcd and the command line are the same in both, so the command must do the same in both, and it must import the first. Only another input could tell them apart: the apiservers' own word, which takes credentials that an import does not have.
`TestAnImportRefusesAWrongFlagOfWhichEtcdShowsNothing` shows it.

**An independent review.** The proof is sound for the inputs that the command has, and I found no further sign in etcd that a sound control plane could not also show.
It does not show that no fix exists. The fix is to require a kubeconfig, and to compare the apiservers' count of each resource with the copy's; that changes the command for every user, and is not built.

## What the pods showed, and the import missed

**Found by** an independent tester, with a real kube-apiserver. A false `none` passed in three ways.

- **An old key in the main etcd** was taken to mean that the apiserver ignores the item. A table of built-in groups and resources now overrules that. Dropping the sign altogether would refuse items that are really ignored, such as `/leases` and `events.k8s.io/events`, which the manual says to leave out.
- **The flag as two arguments** was not found. It is now, in protobuf, JSON and a shell's script, and also with underscores or repeated.
- **Overridden Pods** hide the apiservers' own. The import now refuses kubeadm's ConfigMap with Nodes and no Pod. Nodes with no Pod are no sign alone: our own rehearsal of a move is such a control plane.

**Tests.** `TestAnImportReadsAnApiserversPodThoughTheMainEtcdHasOldKeys` and `TestAnImportRefusesKubeadmsControlPlaneWithoutItsPods` fail without it. **Cost.** Up to three more small reads, not measured.

**Still open** for overridden Pods without kubeadm, as in the tester's case, or with old Pods in the main etcd, which then looks like a sound one (`TestAnImportRefusesAWrongFlagThatHidesTheApiserversPods`).
By reading, also for an item like `apps/*`, and for a resource that the table lacks if it has old keys.

## Asking the apiservers

The proofs above assumed that the apiservers' word takes credentials. That was wrong. kube-apiserver 1.34 has a health check `etcd-override-N` for each distinct list of servers in its flag, and under RBAC `/readyz?verbose` names them to anybody.
Their addresses are in etcd, in the EndpointSlice `default/kubernetes`.

**Fix** (`import_apiservers.go`). Before it copies, the import asks each apiserver, and refuses if one has more lists than the command.
An etcd whose items are all ignored counts too. The operator names it under an unused prefix, and the import then checks that it is empty.

**Test.** `TestAnImportAsksTheApiserversHowManyEtcdsTheyHave`, with real apiservers that keep ConfigMaps elsewhere. Without the fix, a false `none` passed.
At first it passed with the fix too: the test's apiservers allowed everything, and in that mode they refuse anonymous requests.

**Cost.** Up to 5 s before the copy, if an apiserver is out of reach. Nothing in the freeze.

**Still open** if no apiserver tells: it lacks those checks, refuses anonymous requests or is out of reach, or the EndpointSlice is encrypted or in the forgotten etcd. A count also cannot show that a wrong, empty etcd was named.
Refusing on silence would refuse sound control planes that the manual promises to import.

## Closed by asking an apiserver for every resource

Every round above kept the promise that an import needs no credentials, and each left a case. That promise is given up: an etcd with any key under the etcd prefix needs `--kubeconfig`.
The pods' flags, the table of honoured overrides, the missing Leases and Pods, the health checks, the `/unused/` prefix and the import's own `--etcd-servers-overrides` are deleted.

**Fix** (`import_resources.go`). The import finds every resource that can be watched and is not an aggregated server's, and lists one object of each. The etcd that it would copy that prefix from must have that key, at that resource version.
Any answer but a list of the right kind is a refusal. The check comes before the shards close for the load, so the same cluster takes the corrected command.

**One object was not enough,** which showed on paper, before it was built.

- A resource is often moved to its own etcd by restoring a snapshot of the main one. Its first object, if it never changed, then has the same name and version in both.
- A resource with no object yet shows nothing, and the apiservers go on writing to its etcd, which nobody fences.

A list's own resource version is the revision of its etcd during the call, also when the watch cache answers. So the named etcd's revision is read before and after, and the list's must lie between.
The key is read at that revision, so an object that changes meanwhile needs no retry. To pass wrongly, a forgotten etcd must stand within those few revisions of the named one, and also have no object or the same first one.

| Option | Why not |
|---|---|
| Compare counts of objects | A copy of an etcd has the same count until something is created, and two empty resources always have |
| Look for the key by its name during the copy, with no table of prefixes | Objects change meanwhile, and the refusal would come after the load has taken its etcds' names. The table has seven rows, and a prefix that it lacks is refused once it has an object |
| Check again behind the fence | The apiservers' flags cannot change without a restart, and the freeze would depend on hundreds of lists |
| client-go, for the kubeconfig | The store's program links no Kubernetes package. The fields for certificates and tokens take 130 lines. Credential plugins are refused |
| Run `kubectl` | The store's machines need not have it |

**Kept.** The two checks that no key stays in an etcd that was named. They are exact, and also cover keys that no apiserver serves.

**Cost.** An import needs credentials and a running apiserver. A custom resource whose conversion webhook is down stops it.

**Tests.** `TestAnImportLeavesNoResourceInAnEtcdThatWasNotNamed`, `TestAnImportRefusesIfTheApiserverDoesNotAnswer`, and with real apiservers `TestAnImportAsksAnApiserverWhereEachResourceIs`.
