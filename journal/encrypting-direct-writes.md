# Encrypting direct writes

## The problem

Encryption of Events or Leases, as by an entry for `*.*`, had the gateway forward them. To encrypt is one call of `k8s.io/apiserver`. The hard part is which key to use.

- **A gateway that is ahead** of the apiservers writes values that they cannot read. One such value fails every list of its resource, and for Leases the apiservers' caches too.
- **A gateway that is behind** goes on with the old key after the operator has rewritten the objects. When that key is removed, those values are lost, and break lists in the same way.

## Which key

| Option | Verdict |
|---|---|
| Trust the copy of the file | Both faults above, whenever a copy is early or late |
| Compare its hash with the one in the apiservers' metrics | Copies differ, since a gateway should not have the key for Secrets. The hash says nothing of a KMS key ID either |
| Write with any key that the apiservers can read | It misses the second fault: they can read the old key until it is too late |
| **Write only with the key that they write with** | Chosen. The probe already has each apiserver store an object. Its value must name the gateway's provider and key, and decrypt to the gateway's own bytes |

So the gateway adds no value that is harder to read than an apiserver's own. The price is that it forwards while apiservers differ, which is for as long as a rotation takes to roll out.

A finding belongs to one key. When the gateway's key changes, every ready apiserver must pass again, and is asked at once. A reload that only adds a key for reading keeps the findings.

An apiserver that reloads its file shows no sign, so encrypted resources are probed every 5 s, and not every 20. That was not enough: findings outlast probes that fail, so a webhook in the probe's namespace would have kept an old key in use for good.

- For Events, a finding now lapses after 27 s while its apiserver is ready.
- Renewals must outlast apiservers that are too busy to be probed, so theirs cannot lapse. But each apiserver renews a Lease of its own every 10 s, which the gateway reads anyway. One under another key stops direct renewals at once.

## KMS v2

The same key ID shows that an apiserver's plugin *should* decrypt the gateway's seed. It may not: the plugin may be down while the apiserver goes on with its own seed.
So once for each seed, the gateway encrypts the probe's object itself and has the apiserver read it, by a dry run, which needs no new role and passes the cache by. It then puts the apiserver's bytes back.
That also leaves the seed in the apiserver's cache, so a later outage fails no read of the gateway's values. We saw why that matters when our own test failed: in an outage, one real apiserver could not list Events that *the other* had written.

The trial's object is the one unreadable value that the gateway can cause. It lasts for one request, and a trial that has failed rests for a minute. If the gateway dies in that moment, it stays, and must be deleted from the store.

| Option | Verdict |
|---|---|
| Write with an apiserver's own seed | It needs no trial. But seeds would outlive their apiservers, and we would have to write their expiry again |
| Call the library's transformer for each write | Our first plan. It takes up a new seed at a moment of its own, before any test. And it keeps each value's derived key for ten minutes |
| **Let the library make and expire the seeds, and use its cipher on each with no cache** | Chosen. The gateway has the library encrypt a sample each second, and asks the plugin for the seed in it |

`BenchmarkKMS` writes 634 bytes under a new name each time. This is one run on busy cores, so only the ratio and the bytes count.

| | Time | Allocations | Kept afterwards |
|---|--:|--:|--:|
| The library's transformer | 24.7 µs | 74 | 1,191 B |
| A `Key` | 11.5 µs | 29 | 0 |

By that figure, a gateway that creates 3,700 Events a second would have kept 2.6 GB, for the collector to walk while renewals wait.

A seed expires three minutes after the plugin's last answer, as at an apiserver. A write that must read a value under a seed that is new here waits 500 ms for the plugin, and is then forwarded.

In [the drill](auditing-direct-writes.md#measured), KMS v2 added 13 µs to a write's 88, and the gateway stored 23 times as many Events as forwarding did.

## What else is encrypted

With `*.*`, so are the rules and the apiservers' own Leases. The gateway decrypts those that are under a key it writes with, so renewals still need no apiserver after a namespace or a quota has changed.
The finder decrypts as it scans. It gives up at the first failure, since an encrypted value may match anything.

## What is left

- A key that changes while no apiserver answers cannot be tested, so renewals are forwarded, and fail. The gateway could go on with the old one for three minutes.
- A gateway that cannot read the apiservers' Leases, and whose probes keep failing, would renew with an old key.
- Encrypted values do not pack, so the store and its links carry several times the bytes.

## Tests

`TestDirectIsAuditedAndEncrypted` has Events under a mock KMS and all else under `aescbc`, with real apiservers. It repeats the comparison of 1,200 requests, decrypting with the library's own transformer.
It then has an outage, a seed that the apiservers cannot decrypt, frozen apiservers, and a rotation with the gateway ahead, behind, and with a wrong secret under the right name.
The apiservers are restarted for the rotation, since they look for a new file only once a minute.

Our mock's first annotation was no domain name. The library refuses that, and the only sign was an apiserver that never became ready.
