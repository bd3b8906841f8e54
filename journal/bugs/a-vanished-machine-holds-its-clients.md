# Calls stall at a router whose machine has vanished

It is not fixed: nothing can close that machine's connections, and etcd's client leaves only by its own timeout. [A layout avoids it](../routers-beside-the-apiservers.md).

**Test.** `TestAnApiserverWithItsOwnRoutersOutlivesAnyOtherMachine` shows it as a known bug, beside a client that has the right routers.
