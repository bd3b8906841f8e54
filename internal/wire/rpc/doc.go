// Package rpc speaks gRPC over raw message bytes, directly on HTTP/2 frames. It
// has the routers' Server, and the Conn that the gateway and the drill call them with.
//
// A general gRPC library spends a goroutine, several wake-ups and dozens of
// allocations on a call, which is more than the rest of a write costs. Here a
// unary call has none of its own. Its handler runs on the goroutine that reads
// the connection, must not block, and answers at once or later from any
// goroutine. A stream handler has its own goroutine, and may block; one whose
// streams are mostly idle can give it up with Detach.
//
// Both ends share one transport:
//
//	read.go, frames.go   bytes -> frames -> streams, on one goroutine per connection
//	messages.go          DATA frames <-> gRPC messages, within the flow-control windows
//	write.go             gathers everyone's frames into few writes
//	batch.go             lets the calls of one read be passed on, and many be answered, together
//	server_poll.go       reads and writes the connections of a flood at intervals, on one goroutine
//	server_pull.go       asks detached streams for messages when the client has room
//	budget.go            bounds the memory that clients can make a server hold
//	server_presence.go   bounds how long ago a request was sent, and its client last waited for it
//
// A message that fits one frame is copied straight to the output. Others queue
// on their stream, and streams take turns a frame at a time. So neither a large
// reply nor a stream whose reader has stopped holds up the rest of a connection.
//
// A detached stream queues nothing ahead: the writer asks it for a message. Whoever
// wakes many such streams may be their connections' writer for a moment (Claim).
//
// One mutex guards a connection and all its streams, and methods that need it
// end in Locked. Users' callbacks fall due under it and run after it is released.
//
// The formats are those of RFC 9113 and gRPC's PROTOCOL-HTTP2. A request may be
// gzipped, and a reply never is. Status details and metadata other than etcd's
// "hasleader" and "client-api-version" are not supported.
package rpc
