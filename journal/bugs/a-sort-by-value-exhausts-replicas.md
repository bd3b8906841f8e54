# One sort by value exhausted all three replicas

**Found by** an independent test of odd input. 25,000 values of 100 KB packed into 5.5 MiB. `get --prefix --keys-only --sort-by=VALUE` took each replica in turn past 2 GiB.

**Cause.** The sort holds each value unpacked, while the limit of 128 MiB measured only the keys. With a limit it still held 1,024 spare values.

**Fix.** The values count toward the 128 MiB, and the spare ones are dropped at each 16 MiB. A write's sort has [its own limit](one-txn-stops-a-shard.md).

The first version refused a striped list that fitted, since a router asks each stripe for 64 spare keys. It now asks again without them.

**Test.** `TestASortByValueHoldsFewValues`.

**Cost.** Such a list of over 128 MiB of values now needs a limit.
