package fleet

import (
	"fmt"
	"sync"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/record"
)

// Notes are what a crew's nodes have seen. They travel one by one, since packing them into histograms would hold the nodes up.
type Notes struct {
	Offers, Answers, Deliveries []Note
	Counts                      []string // one more of each
	Wrong                       []string
}

// A Note is about one request.
type Note struct {
	Flow    string
	After   time.Duration // it was due
	Outcome record.Outcome
	Why     string
}

// enter records the notes. The renewals of probes also count in a flow of their own.
func (n *Notes) enter(recorder *record.Recorder, probes bool) {
	each := func(notes []Note, enter func(*record.Flow, Note)) {
		for _, note := range notes {
			if enter(recorder.Flow(note.Flow), note); probes && note.Flow == record.Leases {
				enter(recorder.Flow(ProbeLeases), note)
			}
		}
	}
	each(n.Offers, func(flow *record.Flow, note Note) { flow.Offer(1, note.After) })
	each(n.Answers, func(flow *record.Flow, note Note) { flow.Finish(time.Now().Add(-note.After), note.Outcome, note.Why) })
	each(n.Deliveries, func(flow *record.Flow, note Note) { flow.Deliver(note.After) })
	for _, name := range n.Counts {
		recorder.Count(name, 1)
	}
	for _, wrong := range n.Wrong {
		recorder.Wrong("%s", wrong)
	}
}

// A notebook gathers a crew's Notes. It is safe for concurrent use.
type notebook struct {
	mu    sync.Mutex
	notes Notes
}

func add[T any](b *notebook, list *[]T, note T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	*list = append(*list, note)
}

func (b *notebook) offer(flow string, due time.Time) {
	add(b, &b.notes.Offers, Note{Flow: flow, After: time.Since(due)})
}

func (b *notebook) finish(flow string, due time.Time, outcome record.Outcome, why string) {
	add(b, &b.notes.Answers, Note{flow, time.Since(due), outcome, why})
}

func (b *notebook) deliver(flow string, after time.Duration) {
	add(b, &b.notes.Deliveries, Note{Flow: flow, After: after})
}

func (b *notebook) count(name string) { add(b, &b.notes.Counts, name) }

func (b *notebook) wrong(format string, args ...any) {
	add(b, &b.notes.Wrong, fmt.Sprintf(format, args...))
}

func (b *notebook) take() (taken Notes) {
	b.mu.Lock()
	defer b.mu.Unlock()
	taken, b.notes = b.notes, Notes{}
	return taken
}
