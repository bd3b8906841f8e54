# A cut-off gateway wrote by old settings, with no limit in time

## The bug

[Renewals without apiservers](../renewals-without-apiservers.md) lets findings outlast silence, since "a silent apiserver applies its settings to nobody".
That is false of an apiserver that is silent only to the gateway: beyond a cut or a firewall, or after a move that left `--apiservers` stale.
We put a relay between the two, killed it, and restarted the apiserver with an audit policy and encryption of Events. A minute later the gateway stored an Event in plain text, and no audit log had it.
No release had this bug. The model missed it because its apiservers were silent to all or to none.

## What the store shows

Each apiserver renews a Lease `kube-system/apiserver-*` every 10 s, through its own handlers. So a renewal shows that it serves. We believed that its holder changes at each start, [which is false](../when-findings-end.md#a-wrong-belief).

| Option | Verdict |
|---|---|
| Findings expire after a fixed time | Events would stop in every real outage, though nobody then applies other settings |
| Object to a holder that the gateway has not examined | Encryption and authorizers are reloaded with no new holder. An encrypted Lease shows no holder. Nothing says which holder is at which address, and one that is kept for controllers is never examined. Worst, an apiserver that restarts into an overload would stop all renewals |
| Go by the other gateways' Leases | A firewall or a stale flag cuts all gateways off alike |
| **While the gateway has no contact, count the time for which any apiserver runs** | Chosen. It needs only revisions |

Contact is an apiserver that is ready, or a check that concludes. A refusal is none, or an apiserver that restarts with a webhook which refuses the gateway everything would keep the old findings alive.
The holder has one use: only a second write by the same process counts, so apiservers that die as they start stop nothing.
If the Leases are denied, missing or an old copy, the gateway assumes that an apiserver runs.

## Events and renewals

The store cannot tell a cut from an apiserver so overloaded that it renews its Lease and answers none of the gateway's requests.

**Events** stop 27 s after the last contact. In such an overload we lose Events that we could have stored, which costs little.

**Renewals** go on for 10 minutes of the apiservers' running, the limit that tokens already have. Stopping at 30 s would declare all nodes dead in the very overload that direct writes are for.
Going on costs this: a node with good credentials renews its own Lease, which a new audit policy does not log, or a new authorizer would refuse.
We did not leave them unlimited. After 10 minutes the cause is hardly overload, and nodes that can get no pods should not look well for ever. If another gateway has an apiserver, they have long since moved there.
An apiserver's Lease that is encrypted is positive evidence, so renewals then stop when Events do.
While no apiserver runs, no such time passes, and both go on with no limit.

The price: if the gateway's apiservers are gone for over 10 minutes while one that is kept for controllers runs, nodes are marked. The gateway logs why it stopped.

## Mistakes that the model found

- We took a value for encrypted if decoding failed. The model's ciphertext is valid YAML, and decoded to an empty Lease. A Lease with no holder now counts as encrypted.
- A write from just before the last contact was read just after it. With one write at a thaw, that passed for 15 s of work (1 seed in 100).
- A reload of encryption hid the holder, so the process looked new, and Events stopped after more than 30 s (1 seed in 240).

## Tests

Each history of `TestClearanceFollowsItsModel` now ends in one of five ways to lose the apiservers, and every moment is judged by the new rule too.
`TestAGatewayThatIsCutOffStopsGoingByOldSettings` has a real apiserver. `TestNothingIsClearedWhileTheRulesShardAndAllAPIServersAreDown` pins a limit that the manual had left out.

## Left

An apiserver that stays ready, and answers every check with 429 or too late, keeps its old findings. The manual's 30 s run from when it answers, and the gateway's FlowSchema exempts the checks.

## A neighbour, found by reading

The test of isolation took any gateway's Lease for another's. An overloaded apiserver can store the gateway's own and answer too late, so a gateway could have sent its nodes away for that alone. It now leaves its own out.
