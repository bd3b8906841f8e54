# A second Ctrl-C ended `restart --together` halfway

**Found by** an independent test of upgrades.

**How it showed.** The first Ctrl-C printed nothing, so it was pressed again. The command died, and left routers and replicas with different protocols.

**Cause.** `main` gives the signals back to the system after the first. `split`, `import` and `export` had the same gap in their freezes.

**Fix.** The commands that outlive their terminal now keep SIGINT and SIGTERM for good, and say at the first that they will stop as soon as that is safe.
Outside their protected steps the first signal ends them promptly, so the second was never needed there.

**Cost.** None.

**Test.** `TestUpgradeOutlivesASecondInterrupt`. Its first draft passed without the fix, because an empty cluster had restarted before the second signal.
It now pauses one supervisor while the signals arrive.
