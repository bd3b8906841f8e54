# A router left a machine that was on hold

**Found by** an independent tester. A router stood in on a machine under `heal hold`, and went home all the same.

**Cause.** Healing looked only at the home's hold.

**Fix.** It looks at both machines'.

**Cost.** Clients lack that endpoint until the hold ends.

**Test.** `TestARouterStaysOnAMachineThatIsOnHold`.
