// Package etcdapi tests a running cluster through etcd's own client and
// etcdctl: the rules of each kind of port, and all that spans shards.
package etcdapi
