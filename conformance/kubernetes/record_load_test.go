package kubernetes

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	coordination "k8s.io/api/coordination/v1"
	core "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/kubernetes/scheme"
	"k8s.io/client-go/rest"

	"example.com/keyspace.git/internal/wire/pause"
)

const (
	eventKeys = "/registry/events/" + shop + "/"
	leaseKeys = "/registry/leases/" + core.NamespaceNodeLease + "/"
	nodeKeys  = "/registry/minions/"
)

var recordedKeys = map[string]string{"events": eventKeys, "leases": leaseKeys, "nodes": nodeKeys}

// A recordedLoad is nodes that write through the gateways, and an administrator who labels and deletes their objects through an apiserver.
type recordedLoad struct {
	*gatewayPair
	transcript
	nodes    [24]recordedNode
	operator *kubernetes.Clientset
	followed sync.Map // each shard's last recorded revision

	stopping, ended context.Context // no new requests; no watches either
	stop, end       context.CancelFunc
	actors, watches sync.WaitGroup
	spawned         uint64
}

type recordedNode struct {
	name             string
	usual, other     *kubernetes.Clientset // of the two gateways
	renewed, watched atomic.Int64          // revisions
}

func (n *recordedNode) client(dice *rand.Rand) *kubernetes.Clientset {
	if dice.IntN(8) == 0 {
		return n.other
	}
	return n.usual
}

func startRecordedLoad(p *gatewayPair) *recordedLoad {
	l := &recordedLoad{gatewayPair: p, operator: p.plane.client(0, adminToken)}
	l.history, l.watched = map[string][]objectVersion{}, map[string][]objectVersion{}
	l.ended, l.end = context.WithCancel(p.t.Context())
	l.stopping, l.stop = context.WithCancel(l.ended)
	p.t.Cleanup(func() { l.actors.Wait(); l.watches.Wait() })
	for shard, prefix := range recordedKeys {
		l.follow(shard, prefix+"node-")
	}
	for i := range l.nodes {
		n := &l.nodes[i]
		n.name = fmt.Sprint("node-", i)
		config := rest.Config{Host: p.running[0].url, Dial: p.dialer(i % 2), QPS: -1, TLSClientConfig: p.plane.issue("system:node:"+n.name, "system:nodes")}
		if i%3 > 0 {
			config.ContentType = runtime.ContentTypeProtobuf
		}
		if i%8 == 7 {
			config.NextProtos = []string{"http/1.1"}
		}
		n.usual = kubernetes.NewForConfigOrDie(&config)
		config.Dial = p.dialer(1 - i%2)
		n.other = kubernetes.NewForConfigOrDie(&config)
		lease := createNode(p.t, n.usual, n.name)
		n.watched.Store(versionOf(lease).revision)
		l.watches.Go(func() { l.watch(n) })
		l.every(600*time.Millisecond, l.renewer(n, lease))
		l.every(2*time.Second, func(id string, dice *rand.Rand) { l.report(n, id, dice) })
		for range 4 {
			l.every(400*time.Millisecond, l.eventWriter(n))
		}
	}
	return l
}

// every starts an actor that takes steps at random intervals, each with a new ID.
func (l *recordedLoad) every(longest time.Duration, step func(id string, dice *rand.Rand)) {
	l.spawned++
	actor, dice := l.spawned, rand.New(rand.NewPCG(*recordSeed, l.spawned))
	l.actors.Go(func() {
		for n := 0; pause.For(l.stopping, time.Duration(dice.Int64N(int64(longest)))); n++ {
			step(fmt.Sprintf("%d.%d", actor, n), dice)
		}
	})
}

// do sends a request once, and gives one in twenty up within milliseconds.
func (l *recordedLoad) do(c call, request *rest.Request, into runtime.Object, dice *rand.Rand) call {
	limit := 10 * time.Second
	if dice.IntN(20) == 0 {
		limit = time.Duration(1+dice.IntN(8)) * time.Millisecond
	}
	ctx, cancel := context.WithTimeout(l.ended, limit)
	defer cancel()
	c.sent = time.Now()
	if c.err = request.MaxRetries(0).Do(ctx).StatusCode(&c.status).Into(into); c.err == nil {
		c.answer = versionOf(into)
	}
	c.returned = time.Now()
	l.note(func() { l.calls = append(l.calls, c) })
	return c
}

func patch(client rest.Interface, format string, args ...any) *rest.Request {
	return client.Patch(types.StrategicMergePatchType).Body(fmt.Appendf(nil, format, args...))
}

const marking = `{"metadata":{"labels":{"mark":%q}}}`

func (l *recordedLoad) renewer(n *recordedNode, lease *coordination.Lease) func(string, *rand.Rand) {
	key := leaseKeys + n.name
	own := func(r *rest.Request) *rest.Request {
		return r.Namespace(core.NamespaceNodeLease).Resource("leases").Name(n.name)
	}
	return func(id string, dice *rand.Rand) {
		if dice.IntN(30) == 0 {
			l.do(call{kind: "mark", key: key, id: id}, own(patch(l.operator.CoordinationV1().RESTClient(), marking, id)), new(coordination.Lease), dice)
		}
		lease.Spec.RenewTime = &metav1.MicroTime{Time: time.Now()}
		sent, got := versionOf(lease), new(coordination.Lease)
		c := l.do(call{kind: "renew", key: key, id: sent.id, expects: sent.revision}, own(n.client(dice).CoordinationV1().RESTClient().Put().Body(lease)), got, dice)
		if c.err == nil {
			lease, got = got, new(coordination.Lease)
			n.renewed.Store(c.answer.revision)
		}
		if (c.err != nil || dice.IntN(4) == 0) && l.do(call{kind: "get", key: key}, own(n.client(dice).CoordinationV1().RESTClient().Get()), got, dice).err == nil {
			lease = got
		}
	}
}

func (l *recordedLoad) report(n *recordedNode, id string, dice *rand.Rand) {
	request := patch(n.client(dice).CoreV1().RESTClient(), `{"status":{"conditions":[{"type":"Ready","message":%q}]}}`, id)
	l.do(call{kind: "status", key: nodeKeys + n.name, id: id}, request.Resource("nodes").Name(n.name).SubResource("status"), new(core.Node), dice)
}

func (l *recordedLoad) eventWriter(n *recordedNode) func(string, *rand.Rand) {
	name, count := "", 1
	return func(id string, dice *rand.Rand) {
		message := id + " " + strings.Repeat("x", []int{0, 10, 100, 20_000}[dice.IntN(31)/10])
		node, operator := n.client(dice).CoreV1().RESTClient(), l.operator.CoreV1().RESTClient()
		send := func(kind string, r *rest.Request, into runtime.Object) {
			if l.do(call{kind: kind, key: eventKeys + name, id: id}, r.Namespace(shop).Resource("events"), into, dice).status == http.StatusNotFound {
				name = ""
			}
		}
		switch roll := dice.IntN(40); {
		case name == "" || roll < 5:
			name, count = n.name+"."+id, 1
			event := newEvent(shop)
			event.Name, event.GenerateName, event.Message = name, "", message
			send("create", node.Post().Body(event), new(core.Event))
		case roll < 7:
			send("mark", patch(operator, marking, id).Name(name), new(core.Event))
		case roll < 8:
			send("delete", operator.Delete().Name(name), new(metav1.Status))
		default:
			count++
			send("repeat", patch(node, `{"count":%d,"lastTimestamp":%q,"message":%q}`, count, time.Now().UTC().Format(time.RFC3339), message).Name(name), new(core.Event))
		}
	}
}

// watch resumes a node's watch of its Lease whenever that ends.
func (l *recordedLoad) watch(n *recordedNode) {
	for key := leaseKeys + n.name; pause.For(l.ended, 200*time.Millisecond); {
		from := metav1.ListOptions{FieldSelector: "metadata.name=" + n.name, ResourceVersion: strconv.FormatInt(n.watched.Load(), 10)}
		w, err := n.usual.CoordinationV1().Leases(core.NamespaceNodeLease).Watch(l.ended, from)
		if err != nil {
			continue
		}
		for e := range w.ResultChan() {
			if lease, ok := e.Object.(*coordination.Lease); ok {
				l.note(func() { l.watched[key] = append(l.watched[key], versionOf(lease)) })
				n.watched.Store(versionOf(lease).revision)
			}
		}
	}
}

// follow records a shard's history.
func (l *recordedLoad) follow(shard, prefix string) {
	client := l.store.Client(shard)
	now, err := client.Get(l.ended, prefix)
	must(l.t, err)
	l.watches.Go(func() {
		for response := range client.Watch(l.ended, prefix, clientv3.WithPrefix(), clientv3.WithRev(now.Header.Revision+1)) {
			for _, e := range response.Events {
				key, v := string(e.Kv.Key), objectVersion{}
				if e.Type == clientv3.EventTypePut {
					object, _, err := scheme.Codecs.UniversalDeserializer().Decode(e.Kv.Value, nil, nil)
					if v = versionOf(object); err != nil || (e.Kv.Lease != 0) != (shard == "events") {
						l.t.Errorf("BROKEN: %s has the TTL lease %d, and decodes with the error %v", key, e.Kv.Lease, err)
					}
				}
				v.revision = e.Kv.ModRevision
				l.note(func() { l.history[key] = append(l.history[key], v) })
				l.followed.Store(shard, v.revision)
			}
			if response.IsProgressNotify() {
				l.followed.Store(shard, response.Header.Revision)
			}
		}
	})
	l.watches.Go(func() {
		for <-l.stopping.Done(); pause.For(l.ended, 100*time.Millisecond); {
			_ = client.RequestProgress(l.ended) // it asks again
		}
	})
}

// awaitRenewals requires that every node renews twice more, since one renewal may have been under way.
func (l *recordedLoad) awaitRenewals(t *testing.T) {
	deadline := time.Now().Add(deadAfter)
	for range 2 {
		var before []int64
		for i := range l.nodes {
			before = append(before, l.nodes[i].renewed.Load())
		}
		for i := range l.nodes {
			eventually(t, time.Until(deadline), l.nodes[i].name+" to renew", func() bool { return l.nodes[i].renewed.Load() > before[i] })
		}
	}
}

func (l *recordedLoad) finish(t *testing.T) *transcript {
	l.stop()
	l.actors.Wait()
	for i := range l.nodes {
		n := &l.nodes[i]
		eventually(t, patience, n.name+"'s watch to catch up", func() bool { return n.watched.Load() >= n.renewed.Load() })
	}
	for shard, prefix := range recordedKeys {
		now, err := l.store.Client(shard).Get(l.ended, prefix)
		must(t, err)
		eventually(t, patience, "the history of "+shard, func() bool {
			reached, _ := l.followed.Load(shard)
			return reached.(int64) >= now.Header.Revision
		})
	}
	l.end()
	l.watches.Wait()
	return &l.transcript
}
