# One death just after founding cost the catalog its quorum

**Found by** an independent tester, in 5 of 51 tries. One machine of five died as soon as a new cluster was healthy. Nothing was healed, and nothing could be changed. It also spoiled runs of three other scripts that kill a machine early.

**Cause.** The first revision names the tokens of only those founders that have answered, which is a bare majority. The others did not count until a later revision, and that needed every one of the first.

**Fix.** A late founder keeps the vote that it had before the first revision: it counts with its first token. The state and the disk each have an optional field, `founding`, which tells a founder's disk from one that has joined empty.
The second kind now counts as lost in such a seat, since the seat may have voted. A catalog of an older build has no such field, and keeps the old rule.

**Dropped,** by reading: to wait for every founder before the first revision. One that starts after the wait has the same gap.

**Cost.** The limit in [the catalog's entry](../the-catalog.md), of a founder that goes back to before the catalog existed, lasts until the founder's seat names its token. That is usually one revision more. Not measured.

**Test.** `TestACatalogOutlivesADeathJustAfterItsFounding` failed in 25 of 30 seeds. The storm that looks for a revision committed twice passes 400 seeds.
