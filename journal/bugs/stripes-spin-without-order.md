# Stripes committed empty entries at full speed while the ordering group was down

**Found by** an independent test of stripes.

**How it showed.** With no client, 470 to 890 entries a second on every replica, all kept in memory.

**Cause.** A state with memory to free asks for empty entries, and only running one does that work. None could run.

**Fix.** A stripe asks for none while one waits for its revisions.

**Test.** `TestAStripeAsksForNoEntryWhileOneWaitsForItsRevisions` in `internal/replica/state`.

**Cost.** An idle stripe frees memory one round trip to the ordering group at a time.
