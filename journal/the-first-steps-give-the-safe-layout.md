# The first steps give the safe layout, and `plan` asks about disks

## The problem

Two outages each took one ordinary fault, and had a cure that operators met too late.

- A machine with a lease router vanishes, and every apiserver's renewals stall for 10 s. The cure, routers on the apiserver's own machine, was on a later page. The first cluster file of the manual was `machines: [store-1, store-2, store-3]`, and `kube-flags` printed its flags with a note on stderr, which a script never shows.
- A power cut that kills one machine stops shards until somebody vouches. The cure, `disks_never_rolled_back`, was one row of a table.

## Routers

Every first cluster file in the manual now marks its apiservers' machines, and a test plans those very files. `kube-flags` refuses flags that name another machine's routers, unless it gets `--force`.

| Case | Verdict |
|---|---|
| Only a bulk shard's routers are elsewhere | A note. Six Event routers on machines of their own are a reasonable layout, and no renewal waits for them |
| Only a normal shard's are | Refused. The apiserver's own probes go through `--etcd-servers` |
| All machines are on loopback, as under `keyspace up` | Allowed, since they can vanish only together |
| Refuse in `plan` too | No. Stores without Kubernetes have no apiserver, and existing files must go on working. It still warns |
| Mark every machine by default | No. The file cannot know where apiservers run, and two routers of each lane on every store cost memory for nothing |

In one run each on three machines in network namespaces, with 300 writers of leases, a store machine vanished. With routers on the stores, 105 of 1,414 tries failed, and a writer went 20 s without a renewal.
With routers on the client's side, none of 1,350 failed, and the shard paused for 0.5 s.

## Disks

No default is right for everybody, so `plan` asks, and takes only `yes` or `no`: Enter alone would let the question be skipped unread. It asks once, when a file of several machines has no `id` and lacks the setting.

| Option | Verdict |
|---|---|
| Refuse a file that lacks the setting | Breaks every script that plans a file as the manual had it |
| With no terminal, write `false` into the file | A script that appends the setting after `plan` would then have a duplicate key. It would also record a choice that nobody made |
| Ask if stdin is a terminal | A script that is run from a shell with its output in a log would hang on a question that nobody sees. So both must be terminals |
| **With no terminal, print both risks, and leave the file at `false`** | Chosen |
