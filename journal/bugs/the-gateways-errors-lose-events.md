# The gateway's errors make client-go drop Events and list again

**Found by** an independent tester. With the event shard down, 100 of 100 forwarded Events got 500. And after 40 s with no apiserver, client-go had lost its Event and listed again, as it does not without a gateway.

**Causes.** The gate refuses only when its seats are full, and a shard with no leader fails writes at once. client-go gives any status up after ten tries, but outlasts a refused connection.

**Fix.** We went through each answer of the gateway:

| Case | What client-go did | Now |
|---|---|---|
| An Event's 500, whose whole message is the store's `no leader` or `too many requests` | It dropped the Event | 429, since neither was applied |
| A watch's 503 or 504 | Its informer listed again after ten | 429, at which it keeps its version |
| An Event's 503 | It dropped the Event after about 20 s | Retry-After is about 12 s, so the tries last as long as the recorder's own |
| A write's 504 | It does not repeat the write | The same, since it may have been applied |

Resetting an Event's stream would also have made the recorder wait, but would not say that nothing was applied.

**Tests.** `TestOnlyAnEventThatTheStoreRefusedGets429` and `TestAnOutageIsAnsweredSoThatClientGoOutlastsIt`.

**Cost.** After an outage of all apiservers, an Event comes up to 13 s later.
