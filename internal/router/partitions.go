package router

import (
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// checkRevisionProbe refuses a get of a partitioned resource's own prefix. kube-apiserver reads that key only to
// learn the resource's revision, and there is none: a watch that began at one partition's would skip another's events.
func (s *shard) checkRevisionProbe(key []byte) error {
	if s.Partitions == 1 || !slices.Contains(s.Prefixes, strings.TrimSuffix(string(key), "/")+"/") {
		return nil
	}
	return status.Errorf(codes.InvalidArgument,
		"keyspace: %s is partitioned, so it has no one revision to read at %q: list a namespace, and watch from that list's revision", s.Resource, key)
}
