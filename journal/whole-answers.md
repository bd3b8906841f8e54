# A port answers for every key that a call covers, or refuses

**Problem.** A shard's port was meant to look like an etcd that holds only that shard's keys. But the default shard's port is
the one that `--etcd-servers` names, so operators and their scripts take it for the whole store. `del "" --prefix` there printed 1 and left
every pod, and `make-mirror` copied a fifth of a cluster without a word.

| Option | Verdict |
|---|---|
| Merge on every port, as the unified one does | A lease router would need connections to the event shard, and could be made to hold its lists. A delete or a watch still could not be merged |
| Refuse only if the other shards hold keys in the range just now | The answer would depend on a read of shards that the port must not depend on, and a watch would turn partial later |
| **Refuse any range that another shard owns a part of, with the shards' names** | Chosen. One rule for Range, RangeStream, DeleteRange, Watch and every compare and branch of a Txn |

The risk was kube-apiserver: a prefix without its slash, such as `/registry/pods`, covers keys of the default shard too. It sends that only as a
single key. The control plane test now reads the apiservers' logs for any refusal, on a port for each shard and on the unified one.

`purge-events` had relied on the partial answers, for events partitioned by key. It now goes piece by piece, and through the unified port for those.

# A backup's name, and its protection

`backup s3://bucket/monday` made a local folder named `s3:`. Every argument and flag that names a file now refuses `NAME:/...`, which is
also scp's form. A colon elsewhere, as in a time of day, is still allowed.

`up --restore` with no `--config` took the standard layout, which has no TLS and no deny rules. Taking the backup's own layout by default
would need its certificates at the same paths, and would still let a wrong file open the door. So a restore compares the two and refuses. There is
no flag to override that: whoever means it edits the backup's `cluster.yaml`.
