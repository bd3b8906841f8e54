# `restart --together` refused a sound program on a busy machine

**Found by** the upgrade tests, when ten ran at once on two cores. The command said that the program "does not run: signal: killed". Nothing was stopped.

**Cause.** Each process gives the installed program 2 s to tell its version, and the command took one such timeout for a verdict.

**Fix.** It asks again for up to 10 s. A longer limit would not help, since the processes that ask are the old release's.
At first only `restart --together` did so, and on two cores a plain `restart` then gave the same refusal. Now every command that takes a census does.

**Test.** `TestUpgradeAsksAgainWhenTheProgramIsSlowToStart`.

**Cost.** A program that hangs is refused after 10 s, in place of 2 s.
