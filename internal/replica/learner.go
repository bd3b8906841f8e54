package replica

import (
	"time"

	"keyspace/internal/packing"
)

const (
	learnCheckEvery = 100 * time.Millisecond
	leastSamples    = 128
	mostSampleBytes = 4 << 20

	// Learning takes one part in this many of a core, but the pause after it is no longer than longestLearnPause.
	learnDuty         = 200
	longestLearnPause = time.Minute

	// A new dictionary must save an eighth of what the last one leaves, and more the
	// more are held. Each costs memory in every replica and router, until its values have gone.
	leastGain        = 1.0 / 8
	mostDictionaries = 32
)

// learnLoop has the leader add a dictionary whenever a new one would pack the shard's writes much better.
func (c *core) learnLoop() {
	var seen int64 // the store's count of writes at the last lesson
	for pause := learnCheckEvery; c.await(time.After(pause)); {
		pause = learnCheckEvery
		c.mu.Lock()
		leads, idle := c.role.serving, c.idleLocked()
		c.mu.Unlock()
		if !leads || idle {
			pause = 5 * learnCheckEvery
			continue
		}
		store, began := c.store.Load(), c.now()
		written := store.Written()
		if seen <= written && written < seen+leastSamples {
			continue
		}
		seen = written
		held := store.Dictionaries()
		if d := betterDictionary(store.Sample(mostSampleBytes), held.Find(store.Stats().Dictionary), len(held)); d != nil {
			c.Log.Info("learned a dictionary", "bytes", len(d.Bytes()))
			c.learned.Store(d)
		}
		pause = min(max(pause, learnDuty*(c.now()-began)), longestLearnPause)
	}
}

// betterDictionary learns from the older samples and judges by the newer, which come first. It may return nil.
func betterDictionary(samples []packing.Sample, current *packing.Dictionary, held int) *packing.Dictionary {
	if len(samples) < leastSamples || held >= mostDictionaries {
		return nil
	}
	newer, older := samples[:len(samples)/4], samples[len(samples)/4:]
	d, needed := packing.Learn(older), max(leastGain, float64(held)/mostDictionaries)
	if float64(d.PackedSize(newer)) > (1-needed)*float64(current.PackedSize(newer)) {
		return nil
	}
	return d
}
