package served

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"io"
	"net/url"
	"slices"
	"strconv"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"example.com/keyspace.git/internal/gateway/watchstream"
)

const (
	metadataOnly = "application/vnd.kubernetes.protobuf;as=PartialObjectMetadataList;g=meta.k8s.io;v=v1"
	pageObjects  = 2000
	stampBytes   = 16
)

var seed = maphash.MakeSeed()

// A gap is the versions whose events no apiserver has any more, as after all have restarted. It has the version of each object at its end.
//
// An object that exists then, with a version from before the gap, has had no event in it. So its watches go on, and their callers need not list again.
// Nothing shows that of an object that is absent, or of a whole resource: an object may have come and gone.
type gap struct {
	from, to uint64
	stamps   []stamp // in order of their names
	at       time.Time
}

type stamp struct{ nameHash, version uint64 }

func byNameHash(a, b stamp) int { return cmp.Compare(a.nameHash, b.nameHash) }

// unchanged reports whether an object is known to have had no event from a version to the gap's end.
func (g *gap) unchanged(name string, since uint64) bool {
	i, found := slices.BinarySearchFunc(g.stamps, stamp{nameHash: maphash.String(seed, name)}, byNameHash)
	return found && g.from <= since && g.stamps[i].version <= since
}

func (g *gap) bytes() int64 {
	if g == nil {
		return 0
	}
	return int64(cap(g.stamps)) * stampBytes
}

// readGap lists the metadata of all the feed's objects, for a log that has come to a version.
func (f *Feed) readGap(ctx context.Context, server apiserver, reached uint64) (*gap, error) {
	g := new(gap)
	for query := (url.Values{"limit": {strconv.Itoa(pageObjects)}}); ; {
		page, err := readMetadata(ctx, server, f.uri(query))
		if err != nil {
			return nil, err
		}
		for i := range page.Items {
			object := &page.Items[i]
			version, ok := VersionOf([]byte(object.ResourceVersion))
			if !ok {
				return nil, errDisordered
			}
			g.stamps = append(g.stamps, stamp{maphash.String(seed, objectKey(object.Namespace, object.Name)), version})
		}
		g.to, _ = VersionOf([]byte(page.ResourceVersion))
		if g.bytes() > f.server.Bytes/4 {
			return nil, errTooLarge
		}
		if page.Continue == "" {
			break
		}
		query.Set("continue", page.Continue)
	}
	if g.to < reached {
		return nil, errWentBack
	}
	slices.SortFunc(g.stamps, byNameHash)
	g.at = time.Now()
	// A restore also leaves objects with old versions, though callers have seen newer ones. It compacts the store, so this read then fails.
	_, err := readMetadata(ctx, server, f.probeURI()+"&resourceVersionMatch=Exact&resourceVersion="+strconv.FormatUint(reached, 10))
	return g, err
}

func readMetadata(ctx context.Context, server apiserver, uri string) (*metav1.PartialObjectMetadataList, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	response, err := server.Get(ctx, uri, metadataOnly, "identity")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	list := new(metav1.PartialObjectMetadataList)
	if list.Unmarshal(watchstream.Message(body)) != nil || list.ResourceVersion == "" {
		return nil, errors.New("the apiserver's list of metadata is malformed")
	}
	return list, nil
}

// crossGap takes the log to the gap's end. The watches of objects that may have changed are ended.
func (f *Feed) crossGap(g *gap) {
	f.mu.Lock()
	defer f.mu.Unlock()
	g.from = f.log.Floor()
	if f.gap != nil {
		g.from = f.gap.from
	}
	f.log.Skip(g.to, g.unchanged)
	f.gap, f.soundFloor = g, g.to
	f.markUnknown()
	f.edition++
	f.trimLocked()
}
