# `up` refused a lane's port

**Found by** an independent test of the operator's tools.

**How it showed.** `up --restore B --config B/cluster.yaml` said `port is 0, and must be from 1 to 65535` of a line that gave a lane the port 3379.

**Cause.** `up` does not use the file's ports, and sets them to 0. The check then saw a 0 where the text spells a value out.

**Fix.** A lane's port is not checked when it is not used. A machine's port and the file's first port did not have the mistake.

**Test.** `TestALocalClusterIgnoresTheFilesPorts`.
