# Quiet tenants wait as a crowd begins to flood

**Found by** the tests of overload, and again by an independent test of floods, where quiet tenants waited up to 708 ms at the onset of 3,000 namespaces. None was refused. **Open.**

**Cause.** A flow is known to flood only once it has asked again. Until then the first requests of 10,000 flooding flows are as quiet as anyone's, and take their turns.

**No fix was built.** Serving flows with a quiet past first would not help: the crowd of a bad rollout is made of namespaces that were quiet too.

**Test.** `TestQuietTenantsPassTheOnsetOfACrowd`, as a known bug: 10,000 flows begin at ten times the capacity. Over eight seeds the longest quiet wait was 353 to 631 ms.
