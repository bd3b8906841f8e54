# The manual, tried from nothing

**Problem.** The manual had been held to 30,000 words by shortening sentences, until parts could be followed only by someone who knew the code.
Its procedures had tests, but those are written by someone who knows what to type.

**Method.** A model that had read only the README, the manual and the programs' help ran 15a67c4c in six network namespaces, with TLS, kube-apiserver and kube-controller-manager 1.34.3.
It imported an etcd, ran the gateway in both modes, added, drained and removed machines, let one die and heal, changed stripes, upgraded, backed up continuously, and undid a deleted namespace.
It also typed about 40 cluster files and 40 command lines with ordinary slips. On the mended build it then upgraded from 5fccd61, joined, replaced and removed machines, found a slow request, and replaced the authority.
Every procedure worked in the end. No kubelet, systemd or load balancer was run.

## The one that lost something

The manual's last step of a restore was to restart the apiservers, and it did not mention controllers. Followed so, the namespace came back with its Secret and its Deployment.
But its ReplicaSet and three pods were seconds old: the restored ones had been deleted, and made again. The likely cause is that the controller manager's garbage collector remembers the owners that it has seen deleted.
With the control plane stopped first and started afterwards, the same backup gave back the original ReplicaSet and pods. That is now step 1.

The store cannot mend this, since those deletes are proper writes of a client that has listed again.

## Stumbles, and where each was mended

| Stumble | Mended by |
|---|---|
| Every command needed `--config`, `--cert` and `--key`, which the examples left out | Environment variables |
| `shards: [{name: events, stripes: 3}]` silently planned a cluster with no lease shard | A warning from `plan`. In a planned file, the error now names the cause |
| Two machines at one address, or two of three in one zone, drew no remark | Warnings from `plan` |
| A drained machine could not be deleted from the file, because of its supervisor's line in `placement`. The manual had no way to remove a machine | That line is ignored, and the manual has the step |
| `keyspace restore` answered "Did you mean restart?" | It says how to restore |
| `--restore` in a used directory said to leave out `--init` | A message of its own |
| `import` with an administrator's certificate waited, and then said that no leader answered | It is refused at once |
| `certs gateway --host NAME:6444` made a certificate that no client would accept | It is refused |
| `plan --config FILE` and `certs FILE` gave no usage, and an unknown setting named no known one | Both errors now do |
| A good first start of `host` printed nothing | It prints one line |
| The store's `ca.crt` was to be copied into a directory that has Kubernetes' own | The manual gives the paths |
| A machine's `cluster.yaml`, taken in place of a lost file, has that machine's paths in `tls` | The manual says to put that section back |
| A first start by hand, as root, would leave files that the service's user cannot open | The manual starts the service with the file `init` |

## Options

| For | Option | Verdict |
|---|---|---|
| The flags | Use `certs/admin-operator.crt` if it lies beside the file | No: a command would choose its own identity, and `--config` would remain |
| | Environment variables, as etcdctl has | Chosen. `up`, `host` and `drill` ignore them, so that none floods or founds a cluster that its command line does not name |
| A short `shards` list | Merge it into the standard one | No: it would change what released files mean |
| | Warn | Chosen |

## The words

Writing whole sentences, and defining each word where it first appears, made most pages longer. The room came from what an operator cannot act on:
permits and floors, credit, the choice of a feed's replica, the units of a request's cost, and the formula for budgets. The code's comments had most of those already, and now have the formula.
