# A move left out a key named `health`

**Found by** an independent tester, with the real programs.

**How it showed.** A client stored `health` at the unified port. `export --snapshot` exited 0, and the etcd lacked the key. `export --to` and `import` dropped it too, as they did `/registry/health`.

**Cause.** One list served two purposes: the keys of which each shard's port keeps a copy, and the keys that mean nothing in another store. Probes only read the health keys, so one that exists is a client's data.

**Fix.** All three moves treat them as any other key, so `--to` refuses one that is no object of Kubernetes. etcd has room for one copy, so an export refuses a shard that has another, and names it.
`compact_rev_key` still stays behind, and the export's page now says so. It is kube-apiserver's note of a revision in a history that does not move.

**Test.** `TestNoMoveLeavesAHealthKeyBehind`. **Cost.** Two counts in each shard, before the freeze and again in it.
