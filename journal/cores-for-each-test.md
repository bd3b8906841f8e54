# Each test holds its cores

**Problem.** CI refused two of four submissions, each time for one test that needs a quiet host. The tests that ran together were bounded by their number, whatever each needed.

## What the tests need

We sampled each test's processes once a second, by the test's name in their arguments, and took each test's busiest five seconds. The machine was busy.
Of about 400 operating tests, half needed under 0.35 cores, nine in ten under 1.0, and those with a steady load 1.3 to 2.3.
So ten clusters on ten cores are fine, until several loaded ones meet. The first sampler went by process IDs alone, which that machine reused, and gave two idle tests ten cores.

| Option | Verdict |
|---|---|
| Fewer tests at once | Most only wait, so CI would pass its 40 minutes |
| Pin each cluster to its cores | A cluster's start is a burst over a dozen processes, which one core would make slow |
| A semaphore in each package | Several packages run at once on the same cores |
| **A lock file for each core, which a test holds as many of as it declares** | Chosen. One by default, two for a load or a control plane, four for a drill, seven for relays and eight for five machines |

The first form could deadlock. `go test` runs a test's parallel subtests only after other tests have had their turn, so a holder can wait behind tests that wait for its cores.
When every running test of a process is waiting, its holders now give their cores up. They are idle then.

The relays' tests no longer need a run of their own.

## Bounds on a simulated clock

Three fault tests had failed when they were paused now and then. Each bound is also checked in the simulation, which we found was already so:

| On real clocks | Simulated |
|---|---|
| `SlowFollowerDoesNotDelayAFailover` | `AFailoverDoesNotWaitForWhatAFollowerMissed` |
| `SlowNetworkKeepsItsLeader` | `ASlowNetworkKeepsALeader` |
| `WritesGoOnWhenTheLeaderCannotHearItsRouters` | `EveryCutOfALeaderFromItsRoutersIsShort` |

Real routers and sockets do not run on that clock.

## A quiet tenant's wait

`TestAQuietTenantPassesCallersThatRetryAtOnce` had lost its bound. I first gave it a median of one second, and it failed on busy cores, with 0.4 to 2.3 s. The queue is in the client, whose 4,000 goroutines run under the race detector, so that time measures the host.
The put must now succeed, and at the median be passed by at most three rounds of retries. In 20 runs on busy cores it was passed by one or two: its own turn, and the router's ping.

## A crash of the race detector

The model of the gateway's clearance crashed once in CI, inside the runtime, as it selected on a timer that was already due. Go 1.26 gives all timers of a `synctest` bubble one context of the race detector, and two threads can run such timers at once.
That is from reading the runtime and the one trace. The package's tests now keep to one thread.

## The lanes' times

In one run with cold caches, the builds and linters took 281 s. `test-long` then took 447 s beside 631 for `test-kubernetes`. `test-machines` took 790 s, `test-operate` 717, and `test-packages` with `test` 879.
Running `test` after `test-long` would use that lane's spare 184 s, and could save up to 89. It was not tried, and no lane was changed.
