# Another program's etcd hid a missing one from an import

**Found by** an independent tester. The apiserver kept Secrets in a second etcd. The operator gave `--etcd-servers-overrides=none` by mistake, and `--override /calico/=URL` for an etcd that was not Kubernetes'. The import cut over without the Secrets.

**Cause.** The [check against the apiservers' count](a-forgotten-override.md) counted every `--override`.

**Fix.** It counts only those under `etcd_prefix`, and `/unused/`. **Test.** A new case of `TestAnImportAsksTheApiserversHowManyEtcdsTheyHave`, in which the import succeeded without the fix. **Cost.** None.
