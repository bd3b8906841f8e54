# Checking the operator's word

## The problem

A direct write must not skip anything that an apiserver would do. We went through each rule, and asked how the gateway knows that it is the present one.

| Rule | Before | Now |
|---|---|---|
| Namespaces, webhooks, policies, quotas and roles | An apiserver's cache | [That, after a consistent list](bugs/a-cut-off-apiserver-hides-a-new-webhook.md) |
| Admission plugins, and which authorizers run | Its metrics | The same |
| Encryption | A copy, and a probe each minute | Those. Its metrics also show a reload within 10 s, and all evidence is then gathered anew |
| The audit policy | A copy, or `none` | That, checked by counting |
| The order of authorizers | A flag | That, checked by counting |

No API shows the last two.

## Options

| Option | Verdict |
|---|---|
| `/flagz` | It is off by default in most releases, and names only the policy's path |
| A header of the answer | `Audit-Id` is set whether or not the request is logged |
| Have the operator confirm the copy after each start of an apiserver | It proves nothing, and a crash would end direct writes until somebody came |
| Forward whenever there is an audit policy | That takes the feature from most clusters |
| **Count** | Chosen |

An apiserver counts its requests by audit level, and the questions that it puts to authorization webhooks. The gateway reads those counters, sends n requests of made-up nodes, and reads them again.
The requests have an unknown media type, so they are refused after auditing and authorization, and before any storage. If the count of logged requests rose by less than n, such requests are not logged.
Other traffic can only raise a counter, so it cannot fake that proof. It can hide it, so n grows from 8 to 2,048. Without a proof the gateway forwards, and tries again later.

## Cost

It counts once for each op and each start of an apiserver or gateway, and only where the apiserver has a policy or a webhook. The feigned requests show as 406 and 415 in the apiserver's metrics.
A saturated apiserver gave no such proof, so the gateway [also counts without feigning](bugs/a-busy-apiserver-stops-direct-writes.md).

## What stays open

The gateway [also counts for each namespace and list of groups](bugs/a-rule-for-one-namespace-is-not-audited.md). A stale copy that lacks a rule which names a node or an object is not noticed.
