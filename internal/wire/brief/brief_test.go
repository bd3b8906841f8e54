package brief

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/packing"
)

// mixedPage has deletions, empty values, and values plain and packed, with previous ones and without.
func mixedPage(set packing.Set, changes int) (page, events []byte) {
	var w Writer
	for i := range int64(changes) {
		key := fmt.Append(nil, "/registry/pods/", i*i)
		kv := etcdwire.KeyValue{Key: key, Value: []byte(strings.Repeat("value ", int(i%40*i%999))), Create: 2, Mod: 900 + i/2, Version: 3, Lease: -(i % 2)}
		prev := &etcdwire.KeyValue{Key: key, Value: kv.Value[len(kv.Value)/2:], Create: 2, Mod: 7, Version: 2, Lease: i % 3}
		if i%7 == 0 {
			kv = etcdwire.KeyValue{Key: key, Mod: kv.Mod}
		}
		if i%5 == 0 {
			prev = nil
		}
		events = etcdwire.AppendEvent(events, &kv, prev)
		for _, kv := range []*etcdwire.KeyValue{&kv, prev}[:i%3] {
			if kv == nil {
				continue
			}
			if value, ok := set[0].Pack(nil, key, kv.Value); ok {
				kv.Value, kv.Packed = value, true
			}
		}
		page = w.Append(page, &kv, prev, nil)
	}
	return End(page, len(events)), events
}

func TestAPageExpandsToEtcdsEvents(t *testing.T) {
	set := packing.Set{packing.Learn(nil)}
	for _, changes := range []int{0, 1, 40, blockChanges + 1, 2000} {
		page, want := mixedPage(set, changes)
		if got, err := Expand(make([]byte, 0, PlainSize(page)), page, set, nil); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%d changes gave %d bytes, for %d: %v", changes, len(got), len(want), err)
		}
		if _, err := Expand(make([]byte, 0, PlainSize(page)), page, nil, nil); err == nil && changes > 1 {
			t.Errorf("%d changes were unpacked without their dictionary", changes)
		}
	}
}

func FuzzExpand(f *testing.F) {
	set := packing.Set{packing.Learn(nil)}
	page, _ := mixedPage(set, 12)
	f.Add(page)
	f.Fuzz(func(t *testing.T, page []byte) {
		if PlainSize(page) > 1<<20 {
			return
		}
		if got, err := Expand(make([]byte, 0, PlainSize(page)), page, set, nil); err == nil && len(got) != PlainSize(page) {
			t.Errorf("%d bytes were foretold as %d", len(got), PlainSize(page))
		}
	})
}
