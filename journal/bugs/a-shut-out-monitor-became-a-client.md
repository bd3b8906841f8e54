# Shutting a monitor out made it a client

**Found by** an independent tester of certificates and rules. [Our fix for administrators](an-administrator-could-not-be-shut-out.md) caused it, so 22ef8551 does not have it.

**How it showed.** Under `{identity: prometheus, deny: true}`, the monitor passed the client ports' handshake. It wrote a key that an earlier rule allowed to everyone.
Once the denial was lifted, its open connection read and overwrote a Secret.

**Cause.** We took the roles for a ladder, and sent whoever is shut out to its lowest rung. A client's rights are no subset of a monitor's.

**Fix.** A certificate keeps a client's role only if its own role included that. A monitor is left with none, and fails every handshake.
The other demotion, from a dropped machine to a monitor, is a true subset.

**Test.** `TestShuttingAMonitorOutGivesItNoClientsRights`, in which the client port answered 200 without the fix. **Cost.** None.
