// Package wire has no code. Its folder holds the formats and connections that processes talk through:
// gRPC and etcd's messages towards clients, and frames and shard operations between Keyspace's own processes.
package wire
