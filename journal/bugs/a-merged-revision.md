# A watch from a merged range's revision skipped changes silently

**Found by** our own review. The manual warned of it.

**How it showed.** A client listed `/registry/` on the unified port, and watched pods from the header's revision, which was the default shard's. In our test it missed five changes, with no error.

**Cause.** Shards count independently. The least of their revisions repeats changes in some shard, and any other skips some. No number is right.

**Fix.** The header has a fixed revision that no shard reaches. A read or Compact at it fails as a future revision, and a watch from it is refused, with what to do instead.

**Options.** Zero or a negative number would be read as "the latest". Ending the watch as compacted would send a client round a loop of lists with no hint.

**Cost.** A tool that listed all shards and then watched or compacted the default one from that header was right, and now gets an error. The changelog has the step.

**Test.** `TestNoWatchBeginsAtTheRevisionOfARangeOverShards`.
