# Observe calls with long names exhausted a router

**Found by** an independent test of odd input.

**How it showed.** 1,500 calls with names of 1 MB, on one connection, took a router past 4 GiB.

**Cause.** A stream's message leaves the port's account when its handler takes it, while the call keeps several copies for as long as it waits.

**Fix.** Each call of the two services is charged twelve times its request, and 32 KiB, until it ends. A connection that is over its share gets `too many requests`.
Twelve is a count of the copies in the call, its steps and its watch, rounded up. It was not measured.

**Cost.** One connection can have about 30,000 waiting calls, if it has the port to itself.

**Test.** `TestObserversOfLongNamesAreRefusedPastThePortsMemory`.
