# Clients that retry at once

## The problem

In `overload-retry` every refused write is offered again at once, up to 200,000 in flight. Refusals took 860 ms at p99, and so did the quiet
tenant's writes. The routers used 1.1 cores each, and their fair queues were short. By Little's law, 200,000 writes at 450,000 refusals a second take
440 ms, and they spent it in the generator's buffers and the sockets, first come, first served.

## Options

| Option | Result |
|---|---|
| Cheaper refusals | 100 ms needs over 2 million a second, and the quiet tenant's 50 ms twice that. A router spends 4.4 µs on one, on one goroutine for each of 8 connections |
| A cheaper generator | It was the narrower end. One recorder lock was 70% of its waiting, and a heap of deadlines 13% of its CPU. Without them it sent 807,000/s |
| Fewer streams on a connection | The client queues the rest, the quiet tenant's too. Not built |
| Hold every refusal for a fixed 60 ms | Clears the connection only up to about 30,000 in flight, and slows refusals that were quick. Not built |
| Hold refusals for as long as the connection's queue. Kept | Below |

## The brake

A router cannot see a queue inside its client, but an HTTP/2 ping waits in the same buffers. While it refuses, a router pings. For as long as a ping is
over 5 ms late, the time for which refusals are held grows with the clock; otherwise it falls at half that speed. The writes in flight then wait as 48 bytes
each in the router, where others can pass them. Their refusals come no later than they did, since the rate of refusing is the same.

A client that does not retry gets nothing from a hold, so the hold must not creep up on it. It grows only if pings are late over a third of the time.
It did wind up twice in `overload-crowd`, when other work starved the generator for a second or two: refusals took about a second at p99, and the quiet tenant 130 to 290 ms.
So a hold now ends quickly after 100 ms of calm, which did not prevent the second of those.

With the brake, and the stricter window that we had at the time, the quiet tenant's p99 was 99 to 109 ms in three runs, where it had been 905. Refusals took 290 to 630 ms.

## A grace

The brake was also why `overload-crowd` missed its refusal p99. A table by second showed all of the slow refusals in the two seconds after the crowd arrived, when pings are late for
some hundreds of milliseconds whatever the client does. With the brake off, the p99 fell from 301 ms to 28.

Spotting the same request twice would tell a retry from a stall at once, but a client that sends a new event for each refusal makes the same queue, as the drill's does. So pings must now be
late for 700 ms before anything is held. The crowd's refusal p99 was then 36 and 21 ms. A real storm is relieved that much later: the quiet tenant's p99 over 24 s of it went from 169 to 303 ms, all from the first second.

## The brake is gone

Its pings now [settle timed-out writes](exactly-once-and-settled-writes.md), and no refusal is held. [A review](a-review-of-the-seams.md#the-brake) has one comparison with and without it.
