package replica

import (
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/threads"
)

const (
	leastSamples   = 128
	learnLookEvery = 10 * time.Millisecond // at most

	// After learning, the learner pauses learnDuty times as long as that took, but at most longestLearnPause.
	learnDuty         = 200
	longestLearnPause = time.Minute
	mostSampleBytes   = 4 << 20

	// A write rate this many times the recent peak is a flood, whose values may suit no dictionary.
	// The learner then skips its pause, and learns quickly from a small sample.
	floodFactor      = 4
	quickSampleBytes = 256 << 10

	// A dictionary costs memory in every replica and router until its values have gone. So a new one must
	// shrink values by 1/mostDictionaries, and by as much again for each that is held beyond fewDictionaries.
	fewDictionaries, mostDictionaries = 4, 32
)

// A learner finds dictionaries for a leader to add.
type learner struct {
	*opening
	writes  atomic.Int64 // proposed since it last looked
	wake    chan struct{}
	learned atomic.Pointer[packing.Dictionary] // for the next entry, or nil
}

func newLearner(o *opening) *learner { return &learner{opening: o, wake: make(chan struct{}, 1)} }

// count notes a proposed entry. A large one may be a load, with many values in one write, so it counts by its size.
func (l *learner) count(writes, bytes int) {
	const usualValueBytes = 2 << 10
	if l.writes.Add(int64(max(writes, bytes/usualValueBytes))) >= leastSamples {
		signal(l.wake)
	}
}

// loop has the leader add a dictionary whenever a new one would pack the shard's writes better.
func (l *learner) loop() {
	var lookedAt, dueAt time.Duration
	var highestRate float64                         // of writes; halved whenever a full sample is learned from
	crowd := max(l.self.Shard.StripesPerMachine, 1) // they share what one learner may take
	for l.await(time.After(learnLookEvery)) {
		select {
		case <-l.wake:
		case <-l.ctx.Done():
			return
		}
		now := l.now()
		rate := float64(l.writes.Swap(0)) / (now - lookedAt).Seconds()
		flood := rate > floodFactor*highestRate
		lookedAt, highestRate = now, max(highestRate, rate)
		switch {
		case flood:
			l.learn(quickSampleBytes)
			dueAt = min(dueAt, l.now()+time.Second)
		case now >= dueAt:
			l.learn(max(int(mostSampleBytes/crowd), quickSampleBytes))
			dueAt, highestRate = l.now()+min(time.Duration(learnDuty*crowd)*(l.now()-now), longestLearnPause), max(rate, highestRate/2)
		}
	}
}

func (l *learner) learn(sampleBytes int) {
	threads.Widen()
	store := l.store.Load()
	held := store.Dictionaries()
	if d := betterDictionary(store.Sample(sampleBytes), held.Find(store.Stats().Dictionary), len(held)); d != nil {
		l.Log.Info("learned a dictionary", "bytes", len(d.Bytes()))
		l.learned.Store(d)
	}
}

// betterDictionary learns from the older samples and judges by the newer, which come first. It may return nil.
func betterDictionary(samples []packing.Sample, current *packing.Dictionary, held int) *packing.Dictionary {
	if len(samples) < leastSamples/4 || held >= mostDictionaries && current != nil {
		return nil
	}
	newer, older := samples[:len(samples)/4], samples[len(samples)/4:]
	d, needed := packing.Learn(older), float64(1+max(0, held-fewDictionaries))/mostDictionaries
	if current == nil {
		needed = 1.0 / 8 // the first must save more, since routers then start to pack every value
	}
	used := func(d *packing.Dictionary) float64 {
		return float64(d.PackedSize(newer) + state.KeyOverheadBytes*len(newer))
	}
	if used(d) > (1-needed)*used(current) {
		return nil
	}
	return d
}
