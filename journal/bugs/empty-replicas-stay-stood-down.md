# Recovering an ordering group together with a stripe took 20 s too long

**Found by** an independent test of stripes, which measured 28 s against 10.

**Cause.** `recover` tells a stripe's replicas to stand down for 20 s. Those with data then start afresh, but an empty one stayed deaf, and the forced one had no majority.

**Fix.** The order to yield ends the standing down.

**Test.** `TestRecoverOfStripesMakesClientsRelist` covers the case, and took 23 s in place of 40 to 46. It asserts no time.
