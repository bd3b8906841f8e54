# Checking cutovers, followers' gets and the release

**Problem.** The list of promises covered only the store. The gateway's record came from a rig that was not kept.
No fault test aimed at a get that a follower answers, or at a split that dies in its cutover, and four late changes had no review but their authors'.

## The method

A model that wrote none of the product listed [the promises and their tests](../conformance/promises.md) afresh, and then recorded clients under faults, with new seeds.
Everything ran on three cores of a busy machine, so no time here is a benchmark, and the lease p99 was not judged. The tests of whole machines had TLS, `-real-cuts` and `-impatient`.

| Gap | Options | Choice |
|---|---|---|
| A cutover takes milliseconds | Signals at random times mostly missed it [last time](checking-changes-of-stripes-and-leaps.md). Fault switches would put four more lines into the product | `harness.Halting` builds a copy of the command that stops itself at a named point |
| Gets on followers | The proxies of the fault tests have too few ports for four stripes | `keyspace up` with six machines, so that routers use followers. Fault switches and pauses then hold each follower back |
| The gateway's record | The old rig had one writer for each object, so it could not see a write from a stale copy undo another's | `TestGatewaysRecord` adds an administrator who labels and deletes objects. It also judges each 404, 409 and get. It takes two minutes, so it needs `-record` |

## Planted faults

| Fault | What the checker said |
|---|---|
| A follower does not wait for a get's revision | A reply did not show the keys as they were at its revision. That get came 0.1 s into the run |
| The gateway answers 429 for a write whose answer was lost | A write with 429 was applied |
| The cluster lifts a dead split's fence for 0.3 s, after the new shard has opened | A watch had a gap. My first form of this fault left the fence down, which `split` itself noticed before the checker ran |
| The log is never synced | After two power cuts, acknowledged writes were not saved, and other promises broke too |

## What was found

**A command whose machine lost power kept its hold on the catalog.** In a split's cutover, the prefix was still fenced 40 s later. Healing of the dead machine waited, and both a rerun and `cancel` were refused.
The leader writes a byte to the command twice a second, and Linux sends no keep-alive while bytes are unacknowledged. So by the kernel's defaults the hold would have lasted about 15 minutes.
Every earlier test had killed the command, which closes its connection. Since 521ffe89 the keys take writes again after 17 s.

I came to it through a mistake. A command that should have slept through a power cut was killed with its machine, and in mending that rig I read how a hold ends.

**A continuous backup stalls when a machine of its shard loses power.** Moments that it gave were up to 9.3 s old. Once, two deaths 9 s apart left about 19 s with no moment, so `--time` refused times that `verify` had called restorable.
That is now a known issue, and I did not find which of its waits add up. My rig had required every time, which the manual does not promise. It now reads such a time by its revision, but no later run took that path.

## What held

No run lost an acknowledged write, or got a wrong answer. The runs followed the code from 15a67c4c to d5adbe18, and 58 were clean.
The store's checker saw 871,708 answered writes, 40,636 refused and 95,513 in doubt, beside 633,910 reads, 23,214 watches and 10,199 TTL leases.
A rig marked * is not in the repository.

| Subject | Trial | Last run on |
|---|---|---|
| The gateway, forwarding | 69,220 calls in two runs, each with 13 faults | c7e478a7 |
| The gateway, writing directly to stripes | 130,853 calls in three such runs | 2ece051f |
| The same, through power cuts, a change of stripes and `restart --all`* | 69,717 calls in two runs. In all the gateway's runs, none of 10,004 calls with 429 was applied | d8e73335 |
| Power cuts, healing, and a fault at each step of a change of stripes | Two runs of each | d8e73335 |
| The upgrade from 5fccd61 | Two runs. On earlier commits, stripes of that release* and of 15a67c4c* also came through a power cut and a change | d8e73335 |
| A rolling upgrade, a way back and `finalize` | Two runs under faults | 6fe86878 |
| The archive* | Of 480 times and revisions, 460 equalled the record, as did 11 restores. The other 20 were refused. Each run had two changes of stripes, which leave gaps | d8e73335 |
| The archive, while all three machines of its shard die and are healed, one in a change of stripes* | All 165 moments that it gave were right. It refused 13, five of them in the stall above | a0c4a63a |
| A split in its cutover | It was killed at each of four points. Other runs* added power cuts, or woke it after its hold had lapsed | c7e478a7 |
| Gets on followers | Followers hung, paused and came back with old disks. Others* were cut from their peers but not from routers | c7e478a7 |
| Floods of gets and swaps* | 1.7 million swaps by up to 12,000 callers, each of which checked its own key, through power cuts | d5adbe18 |
| Pages read early, late watchers and edits* | 112 paged lists and 502,000 late events equalled the log of 79,560 swaps of large values. Servers with the race detector found no race in one run | 6fe86878 |
| Stripes that forget leases* | Two runs of about 20,000 leases went through power cuts, a change of stripes, two recoveries and a restore | c7e478a7 |
| Stripes that doze* | After each of eight faults no call failed, and the first calls took up to 1.7 s. Keys expired up to 0.22 s late | c7e478a7 |
| `vouch`* | Six power cuts, after each of which one of three stores stayed dead | c7e478a7 |

## Four reviews

| Change | Verdict |
|---|---|
| 8cbf7bc4, by which a machine of routers asks about any lineage that claims it | It is sound, by a reading alone. It changes only when the machine asks. Whether it joins still needs most of its stores. `status` compares routers with stores alone, so their own supervisor cannot hide them |
| The removal of `TestAFarAskerGetsLittleOfAPreviousValue` | It went with the code that it tested. `TestAValueCrossesTheLinkOnceAtMost` and `TestFeedsShareEditsThatMakeTheSameEvents` now bound the bytes, and compare the events |
| `-real-cuts` and `-impatient` | Neither loosens a check. A cut loses only what the kernel has not written out, and tears nothing, which the list of promises now says. The split's test ignored `-impatient`, and now takes it |
| The fixes for a canceled Revoke, 02de380d and b9c2f1b3 | With the second taken out, all three cases of its test fail. In three runs across a first switch of stripes, a get found the key after 6,748 canceled Revokes, and none of those keys went later |

Five tests were changed meanwhile, and none asks for less. `expectClientsLeave` now counts when a put fails, and not when it was sent. Two expected failures became assertions.
The refusal of `finalize` under an old supervisor moved to a test of its own, and a fence that a test makes by hand now has a hold.
The new test of a vanished caller skips itself where a user may not filter a socket, but never for root.

## Wrong guesses

- One machine's six processes died silently while they were paused, and I suspected the supervisor. The shell that had started the test in the background had just ended. A paused `sleep` dies in the same way.
- Three runs failed by faults in my rigs: apiservers without the store's certificates, a lone replica that rightly waited for `vouch` after a power cut, and a rerun of `split` within the 15 s for which a new leader keeps a hold.
