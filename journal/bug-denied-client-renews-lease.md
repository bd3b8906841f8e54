# A denied client kept denied keys alive

Found by going through every call of the API for ways to a denied key. A client could list leases and renew one that held keys denied to it, so that a dead owner's lock never ended.

**Cause.** A keep-alive was checked only as the verb `lease`, which has no key.

**Fix.** For a client that is denied any put, the router first checks the lease's keys, as it does for a revoke. The check is not atomic with the renewal, so a key attached in between gains one more TTL at most.

**Test.** `TestADeniedClientKeepsNoKeyAlive`. **Cost.** Such a client's keep-alives each take two or more reads first, one after another on a stream, and fail while a shard with keys of the lease is down. Other clients pay nothing.
