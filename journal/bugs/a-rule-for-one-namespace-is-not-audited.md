# A rule that the gateway's copy lacks is not audited

**Fixed for namespaces and groups. Open for rules that name a node or an object.**

**Found by** a review of the manual's caveats. The apiservers logged one namespace, the gateway's copy of the policy did not, and that namespace's Events were stored with no record.

**Cause.** [The count](../checking-the-operators-word.md) used a made-up namespace and only the groups of every node, and its proof stood for all.

**Fix.** A proof now holds for one op, namespace and list of groups. A write that lacks one is forwarded, and asks for it. Each apiserver takes at most one such count a second.
The first write after a count chooses the next, so a flood's namespace soon has its turn.

**What is left.** A rule can also name users or objects, and an apiserver shows its policy only by counting requests that match. Two policies that differ in one name look the same until a request with that name is counted.

| Way to test names | Verdict |
|---|---|
| A count for each node | A rule can name a node and a namespace together. 1.2 million pods make up to as many pairs, which is two weeks of counts after each restart. A count that met the rule would also put requests in the log that the node never made |
| One count for many nodes | It proves something only if each node's requests outnumber all that is logged meanwhile, so it takes more requests, not fewer |
| A count for each object | Each Event has a new name |
| Forward whenever there is a policy | Safe, but the manual promises direct writes beside a policy that leaves them out |

The first three were reasoned. A checker then asked for the fourth: forward whenever the copy cannot be shown to be right. No count shows that for all names, so it means any apiserver that has a policy.
We built it, as one line in `inspector.mayLog`. Beside a true copy, `TestDirectChecksTheOperatorsWord` then waited two minutes in vain for a direct Event and renewal. The other tests of direct writes with a real apiserver passed.

We took it out. It ends direct writes in every audited cluster that follows the manual, to protect one that does not. A forwarded write costs about 30 times the CPU,
so an upgrade would overload apiservers that were sized for direct writes, and put their renewals at risk.

**Tests.** Three cases of `TestDirectChecksTheOperatorsWord`. `ACopyLacksARuleThatNamesANode` is the expected failure, and shows every time.

**Cost.** Only where the apiservers have a policy: a namespace's first Events are forwarded, which took 0.3 and 1.1 s in the test. With n active namespaces the last waits at least n seconds.
[A later fix](an-apiservers-restart-has-events-forwarded.md) tests many at once. Each count reads the apiserver's metrics twice or more.
