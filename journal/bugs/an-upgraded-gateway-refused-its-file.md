# An upgraded gateway refused its copy of the cluster file

**Found by** an independent tester, who followed the upgrade from 22ef8551.

**How it showed.** The copy had a rule with the prefix `/vault/{prod}/`, which that release took. The new gateway exited, though it uses no rule.

**Cause.** When rules became stricter, machines got a lenient reading of the files that they had run with, and we forgot the gateway. The other strict readers are commands, which act on the rules or have an operator at hand.

**Fix.** The gateway reads its copy as machines do. **Test.** `TestAGatewayTakesAClusterFileWithARuleOfTheLastRelease` fails without it. **Cost.** None.
