package etcdapi

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
)

// Each library is sent what it is known to report to its caller, and only what is true.
func TestEveryLibraryIsToldOfARefusedWatch(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 1}, {name: other, replicas: 1, prefixes: [/other/]}]"})
	writer := cluster.Client("")
	clusterID := get(t, writer, "key").Header.ClusterId
	const (
		asEtcd = "created, canceled, why"
		ended  = "stream ended, why"
	)
	for agent, want := range map[string]struct{ alone, beside []string }{
		"grpc-go/1.85.0": {[]string{asEtcd}, []string{asEtcd}},
		nodeAgent:        {[]string{asEtcd, ended}, []string{"created", "canceled, why"}},
		"grpc-python/1.51.1 grpc-c/29.0.0 (linux; chttp2)": {[]string{ended}, []string{ended}},
		"some-library/1": {[]string{ended}, []string{ended}},
	} {
		t.Run(agent, func(t *testing.T) {
			client := dialAs(t, agent, cluster.Endpoints("")[0])
			client.watch(t, clusterID, "/").expect(want.alone...)

			stream := client.watch(t, clusterID, agent+"/first")
			stream.expect("created")
			stream.create("/")
			stream.expect(want.beside...)
			if want.beside[0] == ended {
				stream = client.watch(t, clusterID, agent+"/first")
				stream.expect("created")
			}
			stream.create(agent + "/later")
			stream.expect("created")
			for _, key := range []string{agent + "/first", agent + "/later"} {
				put(t, writer, key, "")
				stream.expect(key)
			}
		})
	}
}

// A rawWatch is a Watch call of an otherLibrary.
type rawWatch struct {
	t         *testing.T
	clusterID uint64
	requests  *io.PipeWriter
	response  *http.Response
}

// watch opens a stream with one watch of a prefix. Every response must name that cluster.
func (c otherLibrary) watch(t *testing.T, clusterID uint64, prefix string) *rawWatch {
	requests, sender := io.Pipe()
	w := &rawWatch{t: t, clusterID: clusterID, requests: sender}
	t.Cleanup(func() { _ = sender.Close() })
	go w.create(prefix) // the response's headers wait for it
	var err error
	w.response, err = c.open(within(t), pb.Watch_Watch_FullMethodName, requests) //nolint:bodyclose // until the test ends
	must(t, err)
	return w
}

// create leaves a failure to send for expect to notice.
func (w *rawWatch) create(prefix string) {
	create := &pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix))}
	_, _ = w.requests.Write(framed(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
}

func (w *rawWatch) expect(want ...string) {
	w.t.Helper()
	for i := range want {
		got := strings.Join(w.describeNext(), ", ")
		if got != want[i] {
			w.t.Fatalf("answer %d is %q, want %q", i, got, want)
		}
	}
}

// describeNext reads a response, or the end of the stream. "why" stands for the reason that a watch over shards is given.
func (w *rawWatch) describeNext() (words []string) {
	const why = "must stay within one shard"
	note := func(holds bool, word string) {
		if holds {
			words = append(words, word)
		}
	}
	var prefix [5]byte
	_, err := io.ReadFull(w.response.Body, prefix[:])
	if errors.Is(err, io.EOF) {
		words = []string{"stream ended"}
		note(strings.Contains(w.response.Header.Get("Grpc-Message")+w.response.Trailer.Get("Grpc-Message"), why), "why")
		return words
	}
	must(w.t, err)
	message := make([]byte, binary.BigEndian.Uint32(prefix[1:]))
	_, err = io.ReadFull(w.response.Body, message)
	must(w.t, err)
	var r pb.WatchResponse
	must(w.t, proto.Unmarshal(message, &r))
	note(r.Created, "created")
	note(r.Canceled, "canceled")
	note(r.CompactRevision != 0, "compacted")
	note(strings.Contains(r.CancelReason, why), "why")
	note(r.Header.GetClusterId() != w.clusterID, fmt.Sprint("of cluster ", r.Header.GetClusterId()))
	for _, event := range r.Events {
		words = append(words, string(event.Kv.Key))
	}
	return words
}
