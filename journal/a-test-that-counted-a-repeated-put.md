# A test that counted a repeated put

`TestARuleThatDeniesReachesOpenWatchesAndLeases` failed once in CI: a watch that new rules still allow gave a put and a delete in one response, where the test wanted one event.

The store was right. New rules end a restricted client's streams, and clientv3 resumes a watch that has had no event at the revision of its creation, as it does with etcd. That was the key's put.
The test had passed on whichever came first, and so did not even need the delete. It now reads until the delete, and allows nothing before it but that put.
