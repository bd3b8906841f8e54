# An import with a forgotten override left a resource behind

**Found by** a [review of the manual's caveats](caveats-that-admitted-harm.md). Only four resources were looked for.

**Fix.** Where the apiservers are pods, as under kubeadm, their flags are in etcd. The import reads the overrides there, and refuses one that it was not given, even if the main etcd has old keys of that resource.
It also expects what every apiserver creates, and what a cluster with a controller manager has, Secrets among them.

**Still open** for a rarer resource, where the apiservers are no such pods. No check of etcd can close it: a control plane that has no CronJobs and one that keeps them elsewhere leave the same keys in the etcd that was named.
Refusing every empty resource was rejected, since most clusters have dozens, and the operator would paste the list back unread.

**Tests.** `TestAnOverrideInAnApiserversPodMustBeNamed`, and `TestAClusterInUseMustHaveItsUsualResources`, which also shows what is open.

**Cost.** A control plane that really has no Secrets or Deployments needs them in `--empty`.

**A second reading.** It is a proof for a command that reads only the etcds that it is given: the two control planes give it the same input, and need different answers.
It does not cover one that also asks the apiservers. That would need their credentials, and was not tried.
