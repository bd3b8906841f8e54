# `apply` succeeded while a stale replica served a dropped router

**Fixed. Found by** an independent tester.

**How it showed.** The leader's supervisor was dead, and a drained router reached only that machine. It served a denied key after `apply` had succeeded.

**Cause.** The command did not ask replicas without a supervisor, and each replica judged its callers by its own file.

**Fix.** Replicas report all callers. The command asks every replica, judges by its own file, and fails while a dropped router calls. It cannot judge a replica that it cannot reach, or one of an older build.

**Test.** `TestAReplicaWithoutASupervisorIsAskedForItsBuildAndCallers`. **Cost.** A denying command can wait 3 s more for a silent machine. Not measured.
