# A Campaign that was refused for memory stood, and won

**Found by** reading the code for [a suspected wrong value](../a-suspected-wrong-proclaimed-value.md).

**How it showed.** A Campaign waited on a connection whose other calls had filled the port's memory. The leader proclaimed 1.4 MB, and the Campaign was told
`too many requests`, which says that nothing was written. Its router was killed just then. Once the leader had resigned, Leader gave the refused value: 4 of 4 tries.

**Cause.** A call's watch charges each batch to its client, and ends the call at once if that is too much. This was [meant for Observe](unread-observers-fill-a-router.md).
For a Lock or Campaign it sent the refusal ahead of [the withdrawal](a-refused-campaign-wins.md), which can fail.

**Fix.** A call that has joined a line is not ended there. It looks at a batch and drops it without waiting for its client, so batches do not pile up.

**Cost.** Such a call keeps its place, and the memory that it was admitted with, while the port is full.

**Test.** `TestACampaignThatStandsIsNotRefusedForMemory`.
