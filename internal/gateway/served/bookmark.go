package served

import (
	"fmt"
	"strconv"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"

	"example.com/keyspace.git/internal/gateway/watchstream"
)

// A caller's bookmarks all fall due at two moments in each bookmarkEvery, so that they share a packet.
const (
	bookmarkEvery = time.Minute
	bookmarkGrid  = bookmarkEvery / 2
)

var processBegan = time.Now()

// untilBookmark returns the time to the last of an account's moments that is at most bookmarkEvery away. An account is a hash, so callers' moments are spread evenly.
func untilBookmark(now time.Duration, account uint64) time.Duration {
	return bookmarkEvery - (now+time.Duration(account%uint64(bookmarkGrid)))%bookmarkGrid
}

// bookmark returns the frame of one. Its object has only a kind and a version.
func (k feedKey) bookmark(version uint64) []byte {
	if k.encoding == watchstream.JSON {
		object := fmt.Appendf(nil, `{"kind":%q,"apiVersion":%q,"metadata":{"resourceVersion":"%d"}}`, k.kind, k.groupVersion, version)
		return k.encoding.AppendFrame(nil, watch.Bookmark, object)
	}
	// Every kind has its metadata in the same field. Neither message can fail to be written.
	raw, _ := (&metav1.PartialObjectMetadata{ObjectMeta: metav1.ObjectMeta{ResourceVersion: strconv.FormatUint(version, 10)}}).Marshal()
	envelope, _ := (&runtime.Unknown{TypeMeta: runtime.TypeMeta{APIVersion: k.groupVersion, Kind: k.kind}, Raw: raw}).Marshal()
	return k.encoding.AppendFrame(nil, watch.Bookmark, append([]byte("k8s\x00"), envelope...))
}
