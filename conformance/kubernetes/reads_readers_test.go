package kubernetes

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"example.com/keyspace.git/internal/wire/pause"
)

const (
	inProtobuf = "application/vnd.kubernetes.protobuf,application/json"
	inJSON     = "application/json"
)

// A form is a request's parameters, apart from its selectors. $V stands for a version that the client has seen.
type form string

const (
	listConsistently   form = ""
	listAnyVersion     form = "resourceVersion=0&limit=500"
	listSince          form = "resourceVersion=$V&resourceVersionMatch=NotOlderThan"
	relist             form = "resourceVersion=$V"
	watchFrom          form = "watch=true&allowWatchBookmarks=true&resourceVersion=$V"
	watchWithoutMarks  form = "watch=true&resourceVersion=$V"
	watchAnyVersion    form = "watch=true&allowWatchBookmarks=true&resourceVersion=0"
	watchConsistently  form = "watch=true"
	streamConsistently form = "watch=true&allowWatchBookmarks=true&sendInitialEvents=true&resourceVersionMatch=NotOlderThan"
	streamSince             = streamConsistently + "&resourceVersion=$V"
)

var forms = []form{listConsistently, listAnyVersion, listSince, relist, watchFrom, watchWithoutMarks, watchAnyVersion, watchConsistently, streamConsistently, streamSince}

func (f form) has(text string) bool { return strings.Contains(string(f), text) }

// request never repeats itself.
func (q query) request(client *kubernetes.Clientset, accept string, f form, version int64) *rest.Request {
	request := client.CoreV1().RESTClient().Get().AbsPath(q.kind.path(q.namespace)).SetHeader("Accept", accept).MaxRetries(0)
	parameters, _ := url.ParseQuery(strings.ReplaceAll(string(f), "$V", fmt.Sprint(version))) // the forms are sound
	for name, value := range map[string]string{"labelSelector": q.labels, "fieldSelector": q.fields} {
		if value != "" {
			parameters.Add(name, value)
		}
	}
	for name, values := range parameters {
		for _, value := range values {
			request.Param(name, value)
		}
	}
	return request
}

// A change is an event or, as an addition, a list's item.
type change struct {
	kind        watch.EventType
	name        string // with the namespace
	version     int64
	digest      string // of the whole object
	endsInitial bool
}

func changeOf(kind watch.EventType, object runtime.Object) change {
	metadata := object.(metav1.Object)
	version, _ := strconv.ParseInt(metadata.GetResourceVersion(), 10, 64)   // 0 fails every check
	encoded, _ := object.(interface{ Marshal() ([]byte, error) }).Marshal() // it has just been decoded
	return change{
		kind, metadata.GetNamespace() + "/" + metadata.GetName(), version, fmt.Sprintf("%.6x", sha256.Sum256(encoded)),
		metadata.GetAnnotations()[metav1.InitialEventsAnnotationKey] == "true",
	}
}

// list returns the items and the list's version.
func list(ctx context.Context, request *rest.Request) (items []change, version int64, err error) {
	answer, err := request.Do(ctx).Get()
	if err != nil {
		return nil, 0, err
	}
	version, _ = strconv.ParseInt(answer.(metav1.ListInterface).GetResourceVersion(), 10, 64) // 0 fails every check
	err = meta.EachListItem(answer, func(item runtime.Object) error {
		items = append(items, changeOf(watch.Added, item))
		return nil
	})
	return items, version, err
}

// follow passes on a watch's events until it ends, or until take returns false.
func follow(ctx context.Context, request *rest.Request, take func(change) bool) error {
	watcher, err := request.Watch(ctx)
	if err != nil {
		return err
	}
	defer watcher.Stop()
	for event := range watcher.ResultChan() {
		if event.Type == watch.Error {
			return apierrors.FromObject(event.Object)
		}
		if !take(changeOf(event.Type, event.Object)) {
			break
		}
	}
	return nil
}

// A read is one request to a gateway, and its answer.
type read struct {
	*history
	gateway        int
	form           form
	version        int64 // that it names
	atLeast        int64 // a version that was stored before it was sent
	timeoutSeconds int
	giveUpAfter    time.Duration
	onlyInitial    bool // it hangs up after the initial events

	userAgent   string // by which the audit log has it
	sent, ended time.Time
	got         []change
	listed      int64
	err         error
}

// send makes a read and records it. If there is a reader, it learns the versions that the answer brings.
func (r *readsTest) send(ctx context.Context, x *read, by *reader) {
	if x.giveUpAfter > 0 {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, x.giveUpAfter)
		defer cancel()
	}
	x.atLeast, x.sent = max(x.atLeast, x.newest()), time.Now()
	r.record.add(x)
	defer func() { x.ended = time.Now() }()
	request := x.request(r.callers[x.user].gateways[x.gateway], x.accept, x.form, x.version).SetHeader("User-Agent", x.userAgent)
	if !x.form.has("watch") {
		x.got, x.listed, x.err = list(ctx, request)
		if x.err == nil {
			r.record.count(x.form, "a list")
			by.reach(x.listed)
		}
		return
	}
	if x.timeoutSeconds > 0 {
		request.Param("timeoutSeconds", fmt.Sprint(x.timeoutSeconds))
	}
	inOrder := x.form == watchFrom || x.form == watchWithoutMarks
	x.err = follow(ctx, request, func(c change) bool {
		x.got = append(x.got, c)
		r.record.count(x.form, string(c.kind))
		inOrder = inOrder || c.endsInitial
		if inOrder {
			by.reach(c.version)
		}
		return !c.endsInitial || !x.onlyInitial
	})
}

// A reader keeps up with one query through the gateways.
type reader struct {
	*history
	stays             bool // with one watch for as long as that lasts, as an informer does
	version, progress atomic.Int64
}

func (f *reader) String() string {
	return fmt.Sprintf("the reader of %v (stays: %v, at %d)", f.history, f.stays, f.version.Load())
}

func (f *reader) reach(version int64) {
	if f != nil {
		f.version.Store(max(version, f.version.Load()))
		f.progress.Add(1)
	}
}

// startReaders gives each query, in each encoding, its history, a reader that stays at each gateway, and one that roams.
func (r *readsTest) startReaders(ctx context.Context, running *sync.WaitGroup) {
	for _, q := range queries {
		for _, accept := range []string{inProtobuf, inJSON} {
			r.histories = append(r.histories, startHistory(ctx, r.t, running, q, accept, r.callers[root].apiservers[0]))
		}
	}
	r.awaitRights(r.t, true, queries...)
	for i, h := range r.histories {
		for gateway := range 2 {
			staying := &reader{history: h, stays: true}
			running.Go(func() { r.stay(ctx, staying, gateway) })
			r.readers = append(r.readers, staying)
		}
		roaming := &reader{history: h}
		running.Go(func() { r.roam(ctx, roaming, rand.New(rand.NewPCG(*readsSeed, uint64(100+i)))) })
		r.readers = append(r.readers, roaming)
	}
}

// stay begins as client-go does: at one gateway with a list, and at the other with initial events. Its watches have no timeout, so one that stalls fails the test.
func (r *readsTest) stay(ctx context.Context, f *reader, gateway int) {
	next := []form{listAnyVersion, streamConsistently}[gateway]
	for pause.For(ctx, 100*time.Millisecond) {
		x := &read{history: f.history, gateway: gateway, form: next, version: f.version.Load()}
		r.send(ctx, x, f)
		switch {
		case apierrors.IsResourceExpired(x.err):
			next = []form{relist, streamSince}[gateway]
		case x.err == nil && f.version.Load() > 0:
			next = watchFrom
		}
	}
}

// roam sends each request to either gateway, in any form, and often names a version from several requests ago.
func (r *readsTest) roam(ctx context.Context, f *reader, random *rand.Rand) {
	var seen []int64
	for pause.For(ctx, time.Duration(random.IntN(200))*time.Millisecond) {
		x := &read{history: f.history, gateway: random.IntN(2), form: listConsistently, giveUpAfter: 4 * time.Second}
		if f.version.Load() > 0 {
			seen = append(seen[max(len(seen)-4, 0):], f.version.Load())
			x.form, x.version = pick(random, forms), pick(random, []int64{f.version.Load(), pick(random, seen)})
			x.timeoutSeconds = pick(random, []int{1, 1, 3}) // an apiserver sends a bookmark 2 s before the end
		}
		r.send(ctx, x, f)
	}
}
