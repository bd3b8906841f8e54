# The get of a resource's prefix

## The problem

kube-apiserver gets the key `/registry/pods` to learn the revision that its cache must reach, and 1.38 does so before every GET. As a key, that lay in one stripe.
With that stripe's quorum lost, 0 of 60 pods could be read. All those gets also shared the flow of `/registry/`, and `/registry/leases` matched no rule, so it was `normal`.

etcd lets anybody store such a key, so the answer must still say whether it exists.

## The options

| Option | Verdict |
|---|---|
| Refuse writes of such keys | Breaks etcd's API, and stored data may have one |
| Store them in the ordering group | It has no keys. Lists, watches, backups and old data would all need a second case |
| Ask any survivor of the stripe | Fails when all its replicas are dead, and still sends every GET there |
| A router remembers that the key was absent | Holds only while the stripe has no later write, so it fails under load, and in a router that has just started |
| **Each stripe reports that it has no such key** | Chosen |

A stripe's leader searches its keys once in each term, with one seek for each resource. It searches again after any entry that might create such a key: a put of one, or a command whose keys it does not know.
Its reports then say that none exists, even in the entries that they bring. The ordering group passes that on in the frontier, for as long as the stripe's last ordered report said so.
The router answers from the frontier, and otherwise asks the stripe as before.

Nothing is stored, so no rule or format changes. A replica that has just loaded a snapshot knows nothing until the next report. A fence, a load or a Revoke in doubt turns it off.
The answer still needs *some* stripe to have logged the floor, as the get of a key did.

Such a get now takes the highest level of its resource's keys, and a flow for its connection. It names no namespace, so no flow could be fair among those. Instead no flood bars it, and on stripes it has the whole shard's turns.

## Checked

`TestAGetOfAResourcesPrefixNeedsItsStripeOnlyIfThatKeyIsStored` stores the key, changes the leader, deletes the key, and kills the whole stripe under load.
The simulation does not play the report's flag. I did not repeat the outage with 1.38's storage layer.

## What is left

The get still needs its stripe if that died within two reports of an election, or if the ordering group's leader has since started from a snapshot. So it does on a shard that keeps the fence of a split.
