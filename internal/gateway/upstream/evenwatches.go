package upstream

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/wire/pause"
)

// Watches last for up to an hour, so an apiserver that has restarted would long have too few. New ones go to it, and
// the gateway also resumes some of the others' there. A watch moves only just after an event or a bookmark, and bookmarks come each minute.
const (
	evenEvery = time.Second
	// An apiserver gets its share of the watches over fillTime or more.
	fillTime = 20 * time.Second
	// Watches are moved only to an apiserver that has become ready within newFor. That bounds the work if it keeps turning them down.
	newFor = 5 * time.Minute
)

// A watchLoad is the watches that one apiserver serves as Relays.
type watchLoad struct {
	open       atomic.Int32
	surplus    atomic.Int32 // how many more should move in this round
	readySince time.Time    // or zero. Only keepWatchesEven uses it
}

// Watches returns how many watches the apiserver serves as Relays.
func (s *Server) Watches() int32 { return s.watches.open.Load() }

func (s *Set) keepWatchesEven(ctx context.Context) {
	for pause.For(ctx, evenEvery) {
		s.evenWatches()
	}
}

// evenWatches leaves out an apiserver that is less healthy than another, since no watch would resume there.
func (s *Set) evenWatches() {
	var ready []*watchLoad
	for _, server := range s.servers {
		load := &server.watches
		if !s.amongHealthiest(server) {
			load.readySince = time.Time{}
			load.surplus.Store(0)
			continue
		}
		if load.readySince.IsZero() {
			load.readySince = time.Now()
		}
		ready = append(ready, load)
	}
	planMoves(ready)
}

// planMoves sets each apiserver's surplus for one round.
func planMoves(loads []*watchLoad) {
	var mean, lacking, excess float64
	for _, load := range loads {
		mean += float64(load.open.Load()) / float64(len(loads))
	}
	excesses := make([]float64, len(loads))
	for i, load := range loads {
		kept := float64(load.open.Load())
		excesses[i] = max(0, kept-mean)
		excess += excesses[i]
		if kept < 0.95*mean-2 && time.Since(load.readySince) < newFor {
			lacking += min(mean-kept, max(1, mean*float64(evenEvery)/float64(fillTime)))
		}
	}
	for i, load := range loads {
		load.surplus.Store(int32(min(excesses[i], lacking*excesses[i]/max(excess, 1)+0.99))) // which rounds up
	}
}
