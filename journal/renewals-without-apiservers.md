# Renewals without apiservers

## The problem

`--direct` lapsed just when it was needed. With both apiservers frozen for 20 s, the lease p99 was 18 s, though the store was well. With apiservers that were only short of CPU, it passed 100 ms.
All of the gateway's evidence came from apiservers, and expired after 5 or 30 s. So an apiserver that was too busy to answer the gateway got all the renewals.

We listed what a renewal leans on.

| It needed an apiserver for | Now |
|---|---|
| Namespaces, quotas, webhooks and policies, each second | They are read from the store |
| A node's permission, each second | The Node authorizer's grant is a setting. A role's grant is read from the store |
| Its release, plugins and authorizers, every 10 s, and the probes whenever it had failed to answer | These are findings, which only a later answer replaces |
| A token's owner, every 20 s | A question that gets no answer keeps the token good, for 10 minutes at most |
| The 409 for a stale Lease, which a kubelet needs after each lost answer | The gateway words it, after a linearizable read |
| The 404 for a patch of a missing Event. In a flood that follows each refused create | The same |
| `/readyz` | It passes while renewals are cleared |
| Certificates, a node's first renewal here, and the GET of its Lease | These never needed one |

## Rules

| Option | Verdict |
|---|---|
| Longer timeouts | A revoked role would take as long |
| Ask the store only whether any revision has changed, and an apiserver what changed | Each pod's creation rewrites its namespace's quota, so a rollout changes these keys all the time. The gateway would need a quick apiserver in just the minutes when there is none |
| A watch of the store | It costs least, but needs progress requests, resumption and a second way to begin. A range with `min_mod_revision` has no state |
| **Read the changed keys twice a second, and decode them** | Chosen |

A reply has the keys that were written since the last one, and the count of all. If the count is not what the gateway expects, something was deleted, and it reads everything.
Our first plan missed that a restore brings back an older value with its *older* revision, which neither shows. So each read also checks that the last revision is still in the shard's history.

An encrypted value cannot be decoded. The old watcher then fetches it from an apiserver, once, and its revision shows from then on that it is unchanged.
We had hoped to delete the watcher. It stays for that, for rules that an etcd holds or that the gateway is denied, and for an outage of their shard. It runs only while the store cannot serve.

An empty prefix does not show that there are no webhooks: the apiservers may keep them elsewhere. So every 20 s the gateway checks that the version of a consistent list lies between two readings of the store's revision.

### Roles

We first meant to ask a SubjectAccessReview again whenever a role's revision changed. But an apiserver's cache lags, so an "allowed" just after a revocation could have stood for good.
The review now only says *who* grants: RBAC gives a reason, and the Node authorizer none. For a role, the gateway judges ClusterRoles and their bindings itself, in 30 lines.
A RoleBinding in `kube-node-lease` no longer counts, so such a cluster is forwarded.

## Settings

An apiserver that answers nobody applies its settings to nobody, so its silence changes no finding, for or against. We missed [one that is silent only to the gateway](bugs/a-cut-off-gateway-writes-by-old-settings.md). Three other cases took thought.

- **An apiserver that has left for good** must not pass or block for ever. One that is not ready stops counting once another has answered a minute later than it did. While all are silent, no such time passes.
- **An answer with no evidence,** such as 403 for the metrics, is not silence. But an apiserver that is starting gives those too. It becomes an objection after 5 s of readiness.
  We first took 500 for silence. A webhook that fails for reviews would then have hidden every later restart. Only the probe's 500 is silence now, since that is how a shard's outage looks.
- **A restart** keeps the old findings until the new ones come, which is usually before the apiserver is ready. Dropping them would forward renewals at every restart.
  The price is that a new audit policy or webhook can be passed for that moment, within the documented 30 s.
  A real apiserver showed a fault here: the order of authorizers was refuted for one op at a time, and the others went on by their old findings. One refutation now counts against all.

## A gateway that starts while the apiservers are away

It clears nothing, and is not ready, so nodes go to the gateways that still run. It could read findings that others had left in the store. But then any client of the store could forge them,
and they could be of any age, since nothing would show how long the apiservers have been away. The case needs all gateways to restart during the outage.

## A gateway that alone has lost the apiservers

Our first version kept it ready, since it could renew. That made a trap: its nodes looked well and got no pods, and a load balancer went on sending it more.
It cannot tell that case from an outage by asking. But the gateways write Leases of their own through the apiservers, and the store shows those.
If others have been written with no break for 15 s, while this gateway had no ready apiserver and failed to tell its own load, it fails `/readyz` and sends an eighth of its callers away in each round. It goes on renewing meanwhile.
A gateway that does write its Lease is never isolated, and one lucky write at overloaded apiservers is not enough, so an outage cannot drive all nodes to one gateway.

## Tokens

Nothing in the store shows a token's end. We chose a bounded risk: a token that ends while no apiserver answers can still renew its own Lease and write Events, for up to 10 minutes, and never past the `exp` that it states.
The alternative was that every node with a token is declared dead. 
Only a 401 ends a token early. We first let any refusal count while an apiserver was ready. In 40 s of restarts that forwarded 11 requests for a Lease, with no lapse of the clearance. As we read the logs, the one node with a token sent them:
a killed apiserver passes for ready until a probe has timed out, and by then its successor has taken the question, and answers 403 while it loads its roles.
For the same reason, only refusals in a row become an objection to an apiserver.

## Tests

`TestClearanceFollowsItsModel` plays seeded histories on a fake clock: rules, restores, outages, restarts, reloads, and apiservers that are slow, shedding, frozen or gone. It judges both ways four times a second.
An early version passed 200 seeds. We then broke the code in eight ways, such as ignoring roles or letting silence drop a finding, and its usual eight seeds caught each. Unseen deletions were caught by only one seed.
`TestRenewalsNeedNoAPIServer` does the four faults with real apiservers. `TestDirect` compares the two new refusals with an apiserver's.

## Measured

That test, with `-absence-nodes 100`, gives about 150 renewals a second, which is what 1,500 nodes send. Half of the nodes first connect late in each fault. Both apiservers shared one core, and all else three.
For this we added a fault that is too costly to keep: 400 callers read the apiservers' metrics, and waited 14 to 17 s on average. **The machine was far from quiet,** with a load average over 200 and a shared disk. Each figure is one run.

| The apiservers are | For | Lease p99, with the store on that disk | With the store in memory | Requests forwarded |
|---|--:|--:|--:|--:|
| Saturated | 40 s | 80 ms | 11 ms | 0 |
| Stopped for nine tenths of the time | 40 s | 11 ms | 6.3 ms | 0 |
| Frozen | 40 s | 77 ms | 6.8 ms | 0 |
| Restarting again and again | 40 s | 15 ms | 6.5 ms | 17 before the fix for tokens, and 0 after it |
| Gone | 5 min | 21 ms | 35 ms, beside three other test runs on its cores | 0 |

The medians were 2 to 3 ms. The second run suggests that the two figures over 25 ms were the disk's, but no run on a quiet disk has shown that.
