// Package fanout serves etcd's Watch call in a router.
//
// A Hub stands for one shard. While it has watchers, its feed has a
// replica stream the changes to the ranges that cover them, and keeps the replies as
// pages of a shared, byte-bounded history. Watchers of the same range share an
// interest, which an interval index finds for each event. An interest's trail
// says where in the pages its events lie, and from which revision on that is
// all of them.
//
// A watcher is a cursor: the next revision that it is owed. Serve moves it with
// one step, deliver, whatever its lag. A cursor that the trail does not reach
// joins a queue, and one catch-up read serves many queued cursors by lending
// their interests older trails, or with the news that a revision is compacted.
// An interest that has much to catch up on gets a chase, which reads ahead of its cursors.
// While a flood makes the feed late, catch-up reads also take quiet watchers past it.
//
// Every read names the revision that it starts from and says which one it ran
// through, so a change of replica, or one that lags, can only cost time.
//
// # Concurrency
//
// Hub.mu guards the index, the trails and every cursor. It is never held across
// I/O or while a stream is woken. Pages are immutable, so streams encode and send
// from them with no lock. A stream has no goroutine and builds nothing ahead: its
// connection gives it a turn when the client has room, and says how much.
// stream.inbox is all that its turns and the hubs share. A turn may run on the goroutine that woke the stream.
package fanout
