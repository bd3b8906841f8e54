package operate

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
)

const mockArchive = "s3://backups/archive"

// A mockBucket is as much of S3 as an archive of small files needs.
type mockBucket struct {
	fault atomic.Pointer[func(http.ResponseWriter, *http.Request) (answered bool)]

	mu      sync.Mutex
	objects map[string][]byte
}

func startMockBucket(t *testing.T, c *harness.Cluster) *mockBucket {
	b := &mockBucket{objects: map[string][]byte{}}
	server := httptest.NewServer(b)
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	c.Env = []string{"AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test", "AWS_REGION=test", "AWS_ENDPOINT_URL_S3=" + server.URL}
	return b
}

func (b *mockBucket) spoil(fault func(http.ResponseWriter, *http.Request) bool) {
	b.fault.Store(&fault)
}

func (b *mockBucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var content bytes.Buffer
	for chunks, size := bufio.NewReader(r.Body), int64(0); ; { // each is signed
		line, _ := chunks.ReadString('\n')
		if _, err := fmt.Sscanf(line, "%x;", &size); err != nil {
			break
		}
		_, _ = io.CopyN(&content, chunks, size)
		_, _ = chunks.Discard(2)
	}
	if fault := b.fault.Load(); fault != nil && (*fault)(w, r) {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	key := strings.TrimPrefix(r.URL.Path, "/backups/")
	switch object, exists := b.objects[key]; {
	case r.Method == http.MethodPut && r.Header.Get("X-Amz-Decoded-Content-Length") != fmt.Sprint(content.Len()):
		w.WriteHeader(http.StatusBadRequest)
	case r.Method == http.MethodPut:
		b.objects[key] = content.Bytes()
	case r.Method == http.MethodDelete:
		delete(b.objects, key)
		w.WriteHeader(http.StatusNoContent)
	case key == "":
		b.list(w, r.FormValue("prefix"), r.FormValue("start-after"), r.FormValue("delimiter") != "")
	case exists:
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(object))
	default:
		w.WriteHeader(http.StatusNotFound)
	}
}

func (b *mockBucket) list(w io.Writer, prefix, after string, byFolder bool) {
	type entry struct{ Key, Prefix string }
	var page struct {
		XMLName                  xml.Name `xml:"ListBucketResult"`
		Contents, CommonPrefixes []entry
	}
	for _, key := range slices.Sorted(maps.Keys(b.objects)) {
		rest, within := strings.CutPrefix(key, prefix)
		switch folder, _, nested := strings.Cut(rest, "/"); {
		case !within || key <= after:
		case nested && byFolder:
			page.CommonPrefixes = slices.Compact(append(page.CommonPrefixes, entry{Prefix: prefix + folder + "/"}))
		default:
			page.Contents = append(page.Contents, entry{Key: key})
		}
	}
	_ = xml.NewEncoder(w).Encode(page)
}

// answer returns what the bucket would answer without its fault.
func (b *mockBucket) answer(r *http.Request) *httptest.ResponseRecorder {
	b.mu.Lock()
	sound, answer := &mockBucket{objects: maps.Clone(b.objects)}, httptest.NewRecorder()
	b.mu.Unlock()
	sound.ServeHTTP(answer, r)
	return answer
}

func TestAnArchiveOutlastsABucketsFaults(t *testing.T) {
	t.Parallel()
	isCopy := func(r *http.Request) bool { return r.Method == http.MethodPut && path.Ext(r.URL.Path) == ".copy" }
	// breakOff sends half of an answer.
	breakOff := func(b *mockBucket, w http.ResponseWriter, r *http.Request) bool {
		whole := b.answer(r)
		if r.Method != http.MethodGet || whole.Code != http.StatusOK || r.URL.RawQuery != "" {
			return false
		}
		maps.Copy(w.Header(), whole.Header())
		_, _ = w.Write(whole.Body.Bytes()[:whole.Body.Len()/2])
		return http.NewResponseController(w).Flush() == nil
	}
	for name, fault := range map[string]func(b *mockBucket, w http.ResponseWriter, r *http.Request, first bool) bool{
		"Object Lock demands a checksum": func(_ *mockBucket, w http.ResponseWriter, r *http.Request, _ bool) bool {
			bare := r.Method == http.MethodPut && r.Header.Get("Content-Md5") == ""
			if bare {
				w.WriteHeader(http.StatusBadRequest)
			}
			return bare
		},
		"each copy's list is refused once": func(_ *mockBucket, w http.ResponseWriter, r *http.Request, first bool) bool {
			if first && isCopy(r) {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			return first && isCopy(r)
		},
		"downloads break off": func(b *mockBucket, w http.ResponseWriter, r *http.Request, _ bool) bool { return breakOff(b, w, r) },
		"a download stalls": func(b *mockBucket, w http.ResponseWriter, r *http.Request, first bool) bool {
			stalls := first && path.Ext(r.URL.Path) == ".state" && breakOff(b, w, r)
			if stalls {
				<-r.Context().Done()
			}
			return stalls
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Config: loneDefault})
			b, seen := startMockBucket(t, c), new(sync.Map)
			b.spoil(func(w http.ResponseWriter, r *http.Request) bool {
				_, again := seen.LoadOrStore(r.Method+r.URL.Path, true)
				return fault(b, w, r, !again)
			})
			put(t, c.Client(""), "key", "value")
			c.Follow(mockArchive)
			c.AwaitArchived(mockArchive)
			live, _ := liveKeys(t, c.Client(""), "key")
			sameKeys(t, "the latest moment", archivedKeys(t, c, mockArchive, "key"), live)
		})
	}
}

func TestAnArchiveThatIsSlowToList(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: twoLoneShards})
	b := startMockBucket(t, c)
	c.Follow(mockArchive)
	c.AwaitArchived(mockArchive)
	b.spoil(func(w http.ResponseWriter, r *http.Request) bool {
		if r.FormValue("prefix") != "archive/" || r.FormValue("delimiter") != "" {
			return false
		}
		const second = "<Contents><Key>archive/default/"
		first, _, _ := strings.Cut(b.answer(r).Body.String(), second)
		time.Sleep(12 * time.Second)
		_, rest, _ := strings.Cut(b.answer(r).Body.String(), second)
		_, _ = io.WriteString(w, first+second+rest)
		return true
	})
	run(t, c, "extract", mockArchive, t.TempDir())
}

func TestAnArchiveInABucketHasOneFollower(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: loneDefault})
	startMockBucket(t, c)
	const refusal, relief = "in use by another backup", "has taken the archive over"
	awaitEnded := func(n int) {
		t.Helper()
		if !harness.Await(100*time.Millisecond, func() bool { return c.Printed(refusal)+c.Printed(relief) == n }) {
			t.Fatal("two followers write to one archive")
		}
		c.AwaitArchived(mockArchive)
	}
	first := c.Follow(mockArchive)
	c.AwaitArchived(mockArchive)
	first.Signal(syscall.SIGSTOP)
	time.Sleep(time.Second) // for what it has sent
	c.Follow(mockArchive)
	c.AwaitArchived(mockArchive)
	first.Signal(syscall.SIGCONT)
	awaitEnded(1)
	c.Follow(mockArchive)
	awaitEnded(2)
}

func TestAFollowerSaysWhatRuleAVersionedBucketNeeds(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: loneDefault})
	startMockBucket(t, c).spoil(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("X-Amz-Version-Id", "1")
		asksForRules := r.URL.Query().Has("lifecycle")
		if asksForRules {
			w.WriteHeader(http.StatusNotFound)
			fmt.Fprint(w, "<Error><Code>NoSuchLifecycleConfiguration</Code></Error>")
		}
		return asksForRules
	})
	c.Follow(mockArchive)
	if !harness.Await(10*time.Millisecond, func() bool { return c.Printed("NoncurrentVersionExpiration") > 0 }) {
		t.Error("the follower has not named the rule")
	}
}
