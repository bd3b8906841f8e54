package podstatus

import (
	"maps"
	"math"
	"time"
)

const (
	halfLife = 2 * time.Second
	// mostSums take about 10 MB. Past that, further keys have no history.
	mostSums = 1 << 17
)

// recent keeps a sum for each key, which halves in each halfLife.
type recent[K comparable] map[K]fadingSum

type fadingSum struct {
	value float64
	at    time.Time
}

func (r recent[K]) get(now time.Time, key K) float64 {
	sum := r[key]
	return sum.value * math.Exp2(-now.Sub(sum.at).Seconds()/halfLife.Seconds())
}

// add returns the new sum.
func (r recent[K]) add(now time.Time, key K, amount float64) float64 {
	before := r.get(now, key)
	if before > 0 || len(r) < mostSums {
		r[key] = fadingSum{before + amount, now}
	}
	return before + amount
}

// sweep drops the sums that have faded.
func (r recent[K]) sweep(now time.Time) {
	maps.DeleteFunc(r, func(_ K, sum fadingSum) bool { return now.Sub(sum.at) > 10*halfLife })
}
