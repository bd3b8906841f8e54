# A late apiserver overruled a true refusal

**Found** by an independent tester, within an hour of [the fix that widened it](a-pod-that-exists-is-not-found.md).

**How it showed.** One of two apiservers had its watch of pods held back, and the gateway had marked it late. A node's only pod was deleted, and its Secret then changed.
The current apiserver gave the node 403. Through the gateway, 20 of 20 gets and 5 of 5 watches brought the new value. The node could also delete a pod of that name on another node.

**Cause.** A second opinion assumed that whoever refuses knows less. But a right goes when a pod goes, and then whoever refuses knows more. Any ready apiserver could overrule it.
The released gateway had the same mistake, where the late apiserver served the node's watch of pods.

**Fix** (`upstream/overrule.go`). After a refusal the gateway reads the version of that apiserver's cache of pods. It asks the other only once that one's cache has come as far, and waits 2 s for it.
Otherwise the request goes to the refuser again. The proof comes first, since a write cannot be taken back. Refusals that come together share one comparison.
An apiserver that is marked late is not tried. A request to which no pod gives a right gets no second opinion, since caches of pods say nothing about it.

| Option | Why not |
|---|---|
| Only pass over those that are marked late | A mark takes 5 s or more. At most a quarter get one, and none if most are late |
| Compare the versions of the last round of probes | They are seconds old, and so are the pods in question |
| Hold the other to the store's version | In a rollout all are late, and none could help. It is used only if the refuser does not tell its version |
| Keep the first refusal, to send if the proof fails | A relay would have to hold an answer of any size. Asking again is safe, and rare |

**It caused a bug.** [Refusals held the nodes' turns](refusals-hold-the-nodes-turns.md), which ended the waits below.

**Cost.** Each second opinion waits for two small reads from caches. Beside a late apiserver that is not marked, a true refusal waits 2 s for each comparison, its own and one under way. This has not been run at full size.

**Left.** A gateway without its role for the probes gives no second opinions. No API tells how far an authorizer has come, so its apiserver's cache of pods stands for it. That says nothing of roles.
A request whose first try goes to a late apiserver gets that one's answer, as with no gateway. So may one whose second apiserver dies just after its proof.

**Tests.** `TestALateAPIServerDoesNotOverruleARefusal`, with two late apiservers that are not marked, failed before. In the tester's case all 25 reads and the deletion now get 403.
In the seconds before the mark, 30 of 30 gets were granted. Now 16 get 403, after 2 to 4 s. The other 14 are granted, as fits first tries that are spread evenly.
