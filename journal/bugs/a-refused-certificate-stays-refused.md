# A refused certificate stays refused on its connection

**Found by** an independent tester, who added an authority 2 s after a node had connected. The apiserver then served the node, and the gateway gave 401 all 30 times.

**Cause.** A certificate was judged once for its connection, and only good ones were looked at again.

**Fix.** The gateway's 401 ends the connection, as an apiserver's does. A connection also ends when new authorities make its certificate good, since a caller that has a token too gets no 401.
`TestARefusedCertificateIsJudgedAgain` shows both. The cost is a handshake for each refusal.
