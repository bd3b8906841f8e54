# Any client could stop node renewals with an alarm

A known limit, which an independent test of floods measured: all 15,000 renewals were refused.

**Cause.** Raising an alarm needed only that no rule denied the client a put or a delete.

**Fix.** It needs an administrator's certificate. Without TLS nobody has one, so it needs a connection from the router's own machine. Any unrestricted client may still disarm.

Letting renewals pass an alarm was rejected: `CORRUPT` is used as a fence, and must stop every change.

**Test.** `TestOnlyAnAdministratorRaisesAnAlarm`, and `TestSameMachine` for plaintext.
**Cost.** A program that raises alarms, such as `keyspace import` from another Keyspace, needs that certificate or place.
