# Unread answers held the seats of direct writes

**Found by** an independent reading of the gateway.

**Cause.** A direct Event kept its seat while its answer was written, and that waits for as long as the caller gives no window. One node could so hold every seat, and all others' Events got 429. Leases take no seat.

**Fix.** The seat is given up when the answer begins, as it is for a forwarded Event.

**Shown** by hand, on a build with 32 seats: after 40 unread answers another node got 429, and with the fix 201. No lasting test fills the real 4,096 seats.
