# An import left keys in an etcd that it fenced

Found by an independent test of clients. A second etcd held Events and Ingresses. The operator named `/registry/ingresses/`, but their keys are under `/registry/ingress/`. The import fenced that etcd, left the Ingresses behind and said nothing.

**Cause.** Only the named prefixes of an override's etcd were read.

**Fix.** Before it loads anything, the import refuses an override's etcd that has a key under none of its prefixes, and names the key. The main etcd may still have keys under an override's prefix: they are from before the override.

**Test.** `TestAnImportLeavesNoKeyInAnOverridesEtcd`. **Cost.** Stale keys in an override's etcd must be deleted first.
