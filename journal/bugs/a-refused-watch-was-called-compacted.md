# A refused watch was called compacted

**Found by** a reading of the manual, which admitted it.

**Seen.** python-etcd3 was told "compacted" of a watch that was denied or spanned shards, if its stream had other watches. Any unknown library always was. The cure for a compaction is to list and watch again, so such a client loops for ever and never learns why.

**Cause.** [We chose it](a-refused-watch-is-silent-in-other-libraries.md), to spare the stream's other watches.

**No answer has everything.** python-etcd3 0.12's `watch.py` tells its caller of just three things: events, a compaction, and the end of the stream. So a refusal beside other watches is silent, or false, or ends them.
A fourth way, never to answer the creation, blocks every later one. Only the third is true, and a watch that ends with an error has lost nothing.

**Fix.** A library that reports no cancellation has its stream ended with the error, as it already had for a watch that waits for a dead stripe. Python needs no rule of its own any more.

**Test.** `TestEveryLibraryIsToldOfARefusedWatch`, which had demanded the false answer, and failed once it demanded the true one.

**Cost.** In those libraries a refusal ends the stream's other watches, which the manual had promised would go on. clientv3, npm's `etcd3` and `grpc-proxy` are as before.
