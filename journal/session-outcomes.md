# Remembering a write in 32 bytes

**Problem.** A router sends a write again after a leader change, and the state must answer the second copy as it did
the first. Keeping the responses would put up to megabytes for each write into replicated state, and would make
followers build replies that nobody reads.

**Choice.** A session keeps the number, the code, the revision and one more integer: the branch and whether a revision
was taken, a lease's TTL, or a serial. The duplicate brings its own request, so the reply is rebuilt by running the same
code against history with the writes left out. One executor serves writes, reads and replays.

**What was harder than it looked.**

- A Range after a Put in one Txn saw a state that no revision names. A replay reads "this revision, up to this place
  in the log".
- `ResponseTooLarge` must mean that nothing changed, on followers too, which build no response. So the size is judged
  before the first write, from the state alone, and only for requests that could be large.
- Whether a reply can be rebuilt must not depend on how much a replica happens to have freed. It is decided from the
  replicated revision from which history is kept. Past that the answer is "unknown", except for a successful create or
  update from Kubernetes, whose reply needs no history.

**Check.** `TestReplicasAgree` sends random requests to four stores: a plain one, one restored from its own snapshots,
one that builds no replies and frees nothing, and one that gets old commands again. Replies, reads and the final
snapshots must be equal byte for byte.
