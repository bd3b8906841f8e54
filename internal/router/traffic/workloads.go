package traffic

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
)

const (
	maxWorkloads = 4 // of a tenant, in a report
	// Kubernetes cuts the stem of a name that it generates to this length, and adds five characters.
	longestStem = 58
)

// appendWorkload appends what the name in a tenant's key has in common with those of its workload's other pods, and with their Events'.
// So the Event shop/cart-7d9f8b6c5-x2k4p.17c3e1a9b2d4f608 gives cart-7d9f8b6c5-*, which names a ReplicaSet.
func appendWorkload(to, name []byte) []byte {
	if dot := bytes.LastIndexByte(name, '.'); dot > 0 && len(name)-dot > 15 && consistsOf(name[dot+1:], "0123456789abcdef") {
		name = name[:dot] // it was an Event's time
	}
	stem := bytes.LastIndexByte(name, '-') + 1
	if len(name) > longestStem && len(name)-stem > 5 {
		stem = longestStem
	}
	if stem == 0 {
		return append(to, displayName(name)...)
	}
	if before := bytes.LastIndexByte(name[:stem-1], '-') + 1; before > 0 && consistsOf(name[before:stem-1], "0123456789") {
		stem = before // it was an indexed Job's index
	}
	return append(append(to, displayName(name[:stem])...), '*')
}

func consistsOf(text []byte, characters string) bool { return len(bytes.Trim(text, characters)) == 0 }

// workloads are a tenant's requests a second, by workload. They are pointers so that counting a known one allocates nothing.
type workloads map[string]*float64

func (w workloads) add(name []byte, requests float64) {
	if sum := w[string(name)]; sum != nil {
		*sum += requests
	} else if len(name) > 0 {
		w[string(name)] = new(requests)
	}
}

func (w workloads) busiest(n int) []string {
	names := slices.SortedFunc(maps.Keys(w), func(a, b string) int { return cmp.Or(cmp.Compare(*w[b], *w[a]), cmp.Compare(a, b)) })
	return names[:min(n, len(names))]
}

// perSecond turns counts into rates, and keeps the busiest.
func (w workloads) perSecond(seconds float64) workloads {
	kept := workloads{}
	for _, name := range w.busiest(maxWorkloads) {
		kept[name] = new(*w[name] / seconds)
	}
	return kept
}

func (w workloads) plus(other workloads) workloads {
	sum := workloads{}
	for _, part := range []workloads{w, other} {
		for name, rate := range part {
			sum.add([]byte(name), *rate)
		}
	}
	return sum
}

// busiestWorkload names the workload with the most of a tenant's requests, and its share.
func (t *Tenant) busiestWorkload() string {
	names := t.Workloads.busiest(1)
	if len(names) == 0 {
		return "-"
	}
	return fmt.Sprintf("%s (%.0f%%)", printable(names[0]), *t.Workloads[names[0]]/t.Requests*100)
}
