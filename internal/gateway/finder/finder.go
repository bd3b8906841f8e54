// Package finder speeds up the list by which `kubectl describe` gets one object's Events. For that an apiserver decodes every Event of the namespace.
//
// The finder looks through the stored bytes at one revision. It then gives the list a token that continues at the first Event
// which may match, at that revision, and a limit of as many as may match. An apiserver still authorizes, audits, reads and filters.
// The caller gets the same Events, since only keys that surely do not match are passed over. It may get one more page, which is empty.
// See journal/describing-in-a-flood.md.
package finder

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	authorization "k8s.io/api/authorization/v1"
	"k8s.io/apimachinery/pkg/util/cache"
	"k8s.io/apiserver/pkg/storage"

	"example.com/keyspace.git/internal/gateway/encryption"
	"example.com/keyspace.git/internal/gateway/identity"
	"example.com/keyspace.git/internal/gateway/objects"
	"example.com/keyspace.git/internal/gateway/store"
	"example.com/keyspace.git/internal/gateway/upstream"
)

const (
	mostScans = 2 // at once
	// After this long, a list is left as it is.
	patience = 20 * time.Second
	mostEnds = 256
)

var errForbidden = errors.New("the caller may not list the Events")

// A Finder is safe for concurrent use.
type Finder struct {
	shard      *store.Shard
	key        func() *encryption.Key
	prefix     string
	apiservers *upstream.Set
	scans      chan struct{}
	ends       *cache.LRUExpireCache // the span of each search that is known to find nothing
}

// New returns a Finder for the Events under a prefix of a shard. key returns their present one, or nil.
func New(shard *store.Shard, key func() *encryption.Key, prefix string, apiservers *upstream.Set) *Finder {
	return &Finder{shard, key, prefix, apiservers, make(chan struct{}, mostScans), cache.NewLRUExpireCache(mostEnds)}
}

// A search is for one page of a list.
type search struct {
	namespace, selector string
	prefix, from        string // keys
	revision            int64  // or 0 for the present one
	limit               int
}

// A span is where a page's Events are.
type span struct {
	from     string
	revision int64
	count    int
}

// Narrow returns a quicker query for a known caller's list of the core Events in a namespace, or in all for "". If it has none, it returns the same.
func (f *Finder) Narrow(ctx context.Context, caller identity.Caller, namespace, rawQuery string) string {
	query, err := url.ParseQuery(rawQuery)
	s, paged := f.searchOf(namespace, query)
	mayMatch, named := objects.About(s.selector)
	if err != nil || !paged || !named {
		return rawQuery
	}
	found, err := f.find(ctx, caller, s, mayMatch)
	if err != nil || !utf8.ValidString(found.from) {
		return rawQuery
	}
	token, err := storage.EncodeContinue(found.from, s.prefix, found.revision)
	if err != nil {
		return rawQuery // there are no Events at all
	}
	query.Set("continue", token)
	query.Set("limit", strconv.Itoa(max(found.count, 1)))
	return query.Encode()
}

func (f *Finder) searchOf(namespace string, query url.Values) (s search, paged bool) {
	s = search{namespace: namespace, selector: query.Get("fieldSelector"), prefix: f.prefix}
	if namespace != "" {
		s.prefix += namespace + "/"
	}
	for name, values := range query {
		if len(values) > 1 || !slices.Contains([]string{"fieldSelector", "limit", "continue", "timeout", "includeObject"}, name) {
			return s, false
		}
	}
	var limitErr, tokenErr error
	if s.from = s.prefix; query.Get("continue") != "" {
		s.from, s.revision, tokenErr = storage.DecodeContinue(query.Get("continue"), s.prefix)
	}
	s.limit, limitErr = strconv.Atoi(query.Get("limit"))
	return s, limitErr == nil && tokenErr == nil && s.limit > 0 && s.revision >= 0
}

// find first asks whether the caller may list, so that nobody else can have the shard scanned.
func (f *Finder) find(ctx context.Context, caller identity.Caller, s search, mayMatch func([]byte) bool) (span, error) {
	if end, known := f.ends.Get(s); known {
		return end.(span), nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	review := authorization.SelfSubjectAccessReview{Spec: authorization.SelfSubjectAccessReviewSpec{
		ResourceAttributes: &authorization.ResourceAttributes{Verb: "list", Version: "v1", Resource: "events", Namespace: s.namespace},
	}}
	if err := f.apiservers.Review(ctx, caller, "/apis/authorization.k8s.io/v1/selfsubjectaccessreviews", &review); err != nil || !review.Status.Allowed {
		return span{}, cmp.Or(err, errForbidden)
	}
	select {
	case f.scans <- struct{}{}:
		defer func() { <-f.scans }()
		return f.scan(ctx, s, mayMatch)
	case <-ctx.Done():
		return span{}, ctx.Err()
	}
}

func (f *Finder) scan(ctx context.Context, s search, mayMatch func([]byte) bool) (found span, err error) {
	var lastMatch string
	var last []byte
	reader := decrypter{key: f.key()}
	found.revision, err = f.shard.Scan(ctx, s.prefix, s.from, s.revision, func(key, value []byte) bool {
		if last = append(last[:0], key...); mayMatch(reader.plain(ctx, key, value)) {
			lastMatch = string(key)
			found.from, found.count = cmp.Or(found.from, lastMatch), found.count+1
		}
		return found.count < s.limit
	})
	if err != nil || last == nil || found.count == s.limit {
		return found, err
	}
	end := span{from: string(last) + "\x00", revision: found.revision}
	if found.count == 0 {
		return end, nil
	}
	s.from, s.revision = lastMatch+"\x00", found.revision // as the apiserver's token will say
	f.ends.Add(s, end, patience)
	return found, nil
}

// A decrypter serves one scan. After a failure it tries no more, since each could cost a call of the KMS plugin or a line in the log.
type decrypter struct{ key *encryption.Key }

// plain returns a value that it does not decrypt as it is. Such a value may match anything.
func (d *decrypter) plain(ctx context.Context, storeKey, stored []byte) []byte {
	if d.key == nil {
		return stored
	}
	plain, err := d.key.Decrypt(ctx, string(storeKey), stored)
	if err != nil {
		d.key = nil
		return stored
	}
	return plain
}
