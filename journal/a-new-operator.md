# A new operator's first cluster

A model with only the README, the manual and `--help` set up four machines on loopback with TLS, kube-apiserver 1.34.3, a controller manager and a gateway with direct writes.
It killed a machine, joined one, restored a deleted Secret from a continuous backup, found a flood's tenants with `top` and the slow log, and saw spans reach a stub collector.

| Stumble | Outcome |
|---|---|
| With TLS, `--join` needs a certificate, and `keyspace certs` makes them only for machines in the file | The manual gives the step |
| A machine that is joining warns that `keyspace apply` would add it | The message also names `--join` |
| The apiserver ran on through the restore, and panicked at its next compaction. Its compactor takes `compact_rev_key` to exist once it has written it, and a restored shard can lack that key | The manual says to restart the apiservers. A restore could write the key instead |
| A fifth machine joined while one was dead, and healing stuck | [Fixed](bugs/a-fifth-machine-joins-beside-a-dead-one.md) |
| Without a catalog quorum, five commands took 10 to 12 s to say so | They wait 10 s for an election, which the manual now says. They print nothing meanwhile |
| `drill --dir` with TLS and no certificate was said to fail with "EOF" | It already named the missing flags |
