# The gateway served profiles to every user of its machine

**Fixed.**

**Found by** an independent tester, from reading.

**How it showed.** `--metrics-listen` has no TLS, and answered `/debug/pprof/` to any local caller. The manual offers only metrics there.

**Cause.** The gateway shared its routes with the store's admin ports, where certificates guard them.

**Fix.** Only the store's processes have the routes for profiles.

**Test.** `TestTheRoutesOfAnyProcessHaveNoProfiles`.

**Cost.** A running gateway cannot be profiled.
