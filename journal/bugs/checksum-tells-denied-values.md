# HashKV told a denied value

Found by an independent test of guards, which worked out a six-digit value from one checksum.

**Cause.** Hash and HashKV were admitted as a list of no key, and are a plain CRC of all versions.

**Fix.** They are refused to a client that is denied `get` or `list` of any key. Going by the port's shard alone was rejected: after a split a shard still holds keys that it does not own.

**Test.** `TestADeniedClientGetsNoChecksum`.
