# Checking changes of stripes, the archive and leaps

**Problem.** Nobody but its author had called off a change of stripes, recovered in one, or compared an archive with a record of writes.
The last check's power cuts needed a rig that was not kept, and [one of its records](checking-the-catalog-and-the-floor.md#one-record-that-was-not-clean) was never explained.

## The method

The tests of whole machines now have two more flags. Both are off by default, since the first needs root and the second changes the load of existing tests.

| Flag | What it adds |
|---|---|
| `-real-cuts` | Each machine has an ext4 disk in a file, and a power cut keeps only what has reached that file. The machine returns in a new network namespace, so no connection is closed |
| `-impatient` | A client of each router seeks the deadline that half its puts miss, follows each with a get through any router, and asks for the whole watch's progress |

The checker now holds a write in doubt to every later linearizable read, where it used to look only at reads of that key.
Everything ran with TLS on three crowded cores, so no time here is a benchmark. A build with no syncs failed at its first power cut: its shards stayed down, and advised `recover`.

## The record that was not clean

The fault was the client's. Three idle watches stood through a power cut of all machines, and a key was then written.

| Watcher | It got the write |
|---|---|
| Of Keyspace, with keep-alives every 10 s | After 7 s |
| Of Keyspace, with none | Not in 65 s, and then as soon as its client sent a get |
| Of etcd on the same machine, with none | The same |

Meanwhile `ss` showed both connections as established at the client, with a first probe due in 118 minutes, and neither at the server. The recorder now sends keep-alives, as kube-apiserver does.

## A second false alarm, which could have failed CI

In one of 16 recorded splits, a key had gone that no watch had seen deleted. It was put just before the fence, and its lease was revoked just behind it, so the new shard opened without it.
That is right, since every watcher is told to list again. But the recorder joined the two shards' histories, and did not list.

It now lists at the new shard's first revision, and records each missing key as deleted there. The checker accepts that only of a leased key, and not before its lease has ended.
With 200 Revokes a second, the old recorder failed one split of four. The new one passed eleven, and took the new path in five of the six where I counted.

## What was found

No run lost a write or got a wrong answer.

| Find | Evidence | Outcome |
|---|---|---|
| A call-off that came after the switch said "run it again". That moved seven of the nine serving replicas, and gave the other two new ports, at which their peers refused them. `apply` could not end | Both first runs of the call-off test. A dry run with no fault planned the same moves | Fixed in aa321e25. Both seeds then passed |
| A new stripe lost two disks just after the switch. `status` called the shard healthy while lists failed, and `recover` advised a call-off that was no longer possible | One run | The reports were fixed in 3f32ea63. The shard still needs a restore, as the manual says, though the old stripes have every key |
| After a recovery of the ordering group, the switch waited over five minutes, until I compacted by hand | One run. The mirrors began anew twice within 0.1 s, which used up their tries | Left. `status` says what it waits for |
| After `finalize`, a change of stripes takes `status` back to the older cluster version | Three runs with the tests' next release | Left. The next release must raise its new stripes, as `split` does |
| When mirrors have lost their disks, `status` advises `recover`, but the way out is to call the change off | One run | A known issue, with a test. The manual has the right step |

## What held

| Subject | Trial |
|---|---|
| A change of stripes | Twenty changes among one to four stripes. Each of five steps met a power cut of all machines, kills, pauses, and two harmed machines: 137,000 answered writes and 4,300 watches |
| `recover` in a change | Twelve cases, in which the ordering group, an old stripe or a new one lost two disks of three at some step. Eleven went on with every acknowledged write, and each watch was whole or told to list again. The twelfth is the second find |
| Progress across a split | Four splits beside paused supervisors and machines, with a request for progress after every impatient get. None ran ahead |
| The archive | Of 160 random times and revisions, under faults, kills of the backup and two changes of stripes, 155 equalled the record, as did four restores. Five were refused, all in the announced gaps of 5 and 10 s at the switches. No moment had a later write, and the worst lacked 5.8 s |
| Who is slow | By the manual alone, a put that waited 0.8 s was in the slow log and a mock collector's spans, without its value. Its tenant was in `top` and the metrics. The log blamed `replicas' links`, though the replicas were paused |
| Import and export with TLS | etcd had its own authority, and an override for Events. All 1,578 writes that were acknowledged through both cutovers arrived. A wrong authority and a missing certificate got clear errors |
| Healing with data | Three of eight machines died in turn, each with 257 MiB of pods, which take 10 s at the `disk_rate`. The groups were whole 8, 8 and 18 s after `heal_after`. All 22,636 lease writes were stored, with a p99 of 56 ms. Two runs with a heavier recorder on the same cores had about 390 ms |
| A rolling upgrade, a way back and `finalize` | Beside up to 3,000 events/s, all 30,815 lease writes were stored, with a p99 of 92 ms and 1.3 s at worst. Two runs with the heavier recorder failed none either, but had 0.3 and 1.7 s |
| The gateway's record | 34,109 writes with `--direct` and 36,339 without met 14 faults of gateways, apiservers, routers and replicas. The store's history had each success once, at the version in its answer, none of 19,866 with 429, and none twice |
| The gateway as a user | `exec` carried 40 MiB both ways by SPDY and WebSocket. Open sessions and 4,075 writes passed two renewals of its certificates and a spoilt key. A drain failed no write, ended a watch cleanly at 5 s, and cut `exec` and `logs` at 15 s |
| Who gets in | I read the new code for tokens, reads of Leases and narrowed lists. 540 gets with five kinds of certificate and nine sets of headers got the apiserver's status. Of 11 lists one differed: the gateway gave all 10 Events, and kube-apiserver 1.34.3 only two lines, which I did not look into |
| Leaps | 32 faults came while a gap was open: kills, power cuts, and an emptied disk at either end, with three replicas, five, and stripes |
| Mirrors' leases | 2,420 rounds of granting, using and revoking 120 IDs passed through four changes |
| Polled connections and direct writes of the log | Up to 8,000 callers got and swapped their own keys on two connections, through power cuts. All of 632,000 swaps were kept, and none that was given up landed after its caller's next get |
| Values sent as edits | 24 routers each watched 11,737 acknowledged puts of like values, through narrow links, kills and a power cut. Every value and previous value was right, and they applied over 32,000 edits |
| A split whose command is killed or paused | Sixteen records were clean. Few signals fell inside the cutover, and no pause outlasted the command's hold |
| Earlier releases | Directories and backups of all four opened whole, each with two leases that had keys in four shards |

The gateway's two records were repeated on d84d8b29. On 700f8163, after the round's last change to the product, `MachinesFail`, five changes of stripes, and floods of a plain and a striped shard were clean, with real power cuts.

## Two arguments that no fix exists

- **[A restore with a slow clock](bugs/restore-with-a-slow-clock.md).** The argument holds. With no witness, the second restore has the inputs of a first, and no number is above every clock that the earlier one may have had.
- **[A replica that differs](bugs/a-differing-replica-serves.md).** This is an argument of cost, and not a proof. Two replicas could give every answer, and a checksum at each read would narrow the fault for less.
  Neither would cover a router's memory, and no promise covers bad memory, so it is fair to keep the issue.

The first reproductions of the forked lone replica, the restored lease without its keys, and `check` passing over leases now all pass. The first needed a `vouch` to get as far as its fault.

## Tests that changed

`LeadersOfManyStripesFailAndNoWriteDoes` had lost its overlapping faults, and has them back. `OldFilesServeForAWipedMachineAndForARestore` now needs an `apply`, by design.
The backlog test is stricter than the expected failure that it replaces, but would pass a pause of up to 10 s. The wiped machine's test, the tokens' test and the harness's new waits are as strict.
In the checker's own test, one history that passed as sound is now a broken one, since a read of another key had settled its write.

## Wrong guesses

- I expected a narrowed list of all namespaces to skip Events if its selector named a namespace. It skipped none.
- A probe of canceled Revokes across a first switch passed on the build from before that bug's fix too, so it says nothing of the fix.
- Two clusters at once starved each other. Healing then paused, since replicas failed on three machines, and `restart --together` refused a program that took too long to start. Both passed alone, healing with fewer stripes.
- A storm waits for three processes on each machine, so it hung on a layout whose stores ran two. Three later runs on starved cores counted no edits, and I took them as no check of those.
