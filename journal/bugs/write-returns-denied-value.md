# A write returned a value that its client could not read

Found by going through every call of the API for ways to a denied key. A client denied `get`, `list` and `watch` read a key, unchanged, by a put with `prev_kv` and `ignore_value`.

**Cause.** A put or delete was checked only as that verb.

**Fix.** With `prev_kv` it also needs `get`, or `list` for a range, as it needs read permission in etcd. **Test.** `TestAWriteReturnsNoValueThatIsDenied`.

The rest of that reading found no way to a denied key's name or value. Compares, nested transactions, range streams, watches, locks and elections go through the same check,
and metrics name no key. It did find [keep-alives](denied-client-renews-lease.md). Two things follow from verbs being denied one by one. A client that may `compact` compacts
the history of denied keys too. And one that may `put` a key can give it a lease that expires, though it may not `delete` it.
