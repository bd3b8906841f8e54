# Revisions with no event, and Kubernetes 1.38

**Problem.** From 1.38 on, each GET reads the shard's revision and waits for the watch cache to reach it. On stripes a failed Txn takes a revision, and no event tells of it.
The cache then waited for its own next progress request: a GET after "already exists" took 97 ms at the median, against under 1 on one group.

| Option | Verdict |
|---|---|
| Give a failed write no revision | The stripe would have to run an entry before it is ordered. That is the design that [stripes](stripes.md#choices) turned down |
| Answer the read with the revision of the last real change | The ordering group does not know which those are, and a client that has seen the later revision would see it go back |
| A notice to every watch with `progress_notify`, at each gap | One failed write would wake 60,000 agents' watches |
| Have stripes say which revisions changed no key at all | Exact, but a new field in every page, which older replicas would not send |
| **Tell only the watches of ranges that were level with the feed, and ration the notices** | Kept |

A watch is level if it has had the feed's last event, or a notice since. One that is not would lag on a plain shard too. A round rests 2 ms, and 100 µs more for each notice, so a hub sends at most 10,000 a second.
The notice comes from the same step as every other, and so names the watcher's own cursor.

**The price.** A feed has only the ranges that its router's watchers want, so a write elsewhere looks like a gap. A lone watch of a prefix on a busy striped shard can get 500 notices a second.
A test with stock clientv3 shows the notice. The GET has not been timed again with 1.38's cache.
Conflicts still name the revision that they used up, which six cases of 1.38's storage suite notice.

## A dead stripe

If all replicas of a stripe die with a change ordered and not yet sent, no watch of a range can pass it. Each 1.38 GET then waits 3 s for its cache, and falls back to the store. We found nothing honest for the store to do.

| Option | Why not |
|---|---|
| Answer the read with the revision that watches have reached | The GET would miss acknowledged writes to the sound stripes |
| A progress notice past the change | The watch would lose it when the stripe returns |
| Fail the read of the revision | The apiserver falls back only on its own timeout, so all GETs would fail |
| End the watch at once, so that the cache is not ready and GETs go to the store | The cache cannot list again without that stripe, and ends all its own watchers. A restart of three replicas would make every node list. That is why [the limit is 30 s](ending-a-watch-that-waits-for-a-stripe.md) |

So `kube-flags` advises `ConsistentGetFromCache=false` when a cached resource is on stripes. It cannot print that as a flag, since an apiserver refuses a gate that it does not know.
