# When values stop packing

**Problem.** Budgets count packed bytes, and ciphertext does not pack. A pod shard that showed 45 of 128 MiB refused 39% of its objects when they were rewritten encrypted.

| Option | Verdict |
|---|---|
| Count plain bytes | Safe, but a pod shard would hold a thirteenth as much, and one that is a tenth full would be full on the day of its upgrade |
| Let every update of the same plain size pass | A shard could take thirteen times its budget, or a thousand if a tenant first wrote zeros. That kills the machine, with its leases |
| Let it pass up to the budget that the shard would have if the file set none | The other shards have been given that memory |
| **Let it pass into a sixteenth of the machine, shared by weight, and say beforehand who would not fit** | Kept. That sixteenth is the margin that no budget is given |

The same rewrite then refused none of 30,000 objects, in three runs of three. The shard ends past its budget, so `status` calls it full, and it refuses new keys until the budget is raised.

**No rule can make a large shard fit.** Pods that fill a third of a default budget would take twice the machine's memory unpacked. So `status` and a metric give the unpacked size before the operator begins.
