# A label on Services leaks an apiserver's slots, and authorizers see that label

**Found by** an independent reviewer, and shown on real programs by a tester. The second part was in our own journal, by reading.

**How it showed.** A tenant labeled three Services of 240 KB `keyspace-gateway-serves-this`. Each kubelet's list of Services then held one of the apiserver's slots for good, and after 394 lists every node's request got 429.
Separately, an authorization webhook was told of that label term, which the caller had not sent. One that allows any list with some selector would have allowed the whole list.

**Cause.** A served list first goes to an apiserver as a question, with a term that was to match nothing. The term said only that the label exists, and anybody can set a label.
The gateway dropped the answer's body without reading on or canceling, so an answer over 64 KiB never ended.

**Fix.** The term is now `keyspace-gateway-serves-this<0`. No label's value can be negative. And a SubjectAccessReview has no operator for `<`, so an apiserver leaves the term out and asks about the caller's own selectors.
An answer that is longer than an empty list all the same is canceled.

| Option | Verdict |
|---|---|
| `L,!L` | Matches nothing, but a webhook sees both terms |
| The caller's list unchanged, canceled at its head | The apiserver has by then copied every object, for each node |
| `limit=1` | Ignored at version 0, and otherwise it waits for the store |

**Tests.** `TestNoObjectMatchesAQuestion` and `TestAWebhookJudgesAQuestionByItsCallersSelectorsAlone` use Kubernetes' own selector and webhook code, so they fail if a release changes that. `TestAQuestionWhoseAnswerGoesOnIsCanceled`. All three failed before.

**Cost.** A filter on the audit log that matches the whole selector must add `<0`.
