# Routers from before a restore looked ready

`TestARestoreWithAClockThatIsBehind` failed once in a full run: `status` said that all was ready, and the next put got "no leader".

Replicas now refuse the routers of another lineage. A machine with only routers follows its stores into a restore, and restarts its routers. But it asked at once only about a lineage with a later epoch.
After a restore with a clock that was behind, it first waited for its old leader to lapse, which took over 3 s. Meanwhile `status` showed its routers as up, since they answered.

Such a machine now asks about any lineage that claims it. A router also reports its lineage, and `status` names one that no store shares. The test is unchanged.
