package listgate

import "time"

const (
	// A read is narrow if its like have brought less than wideBytes, and have begun to within wideTime. A consistent list can wait 100 ms for nothing but its cache.
	wideBytes, wideTime = 256 << 10, 250 * time.Millisecond
	// A wide one weighs wideUnits, and as much again for each stepBytes or each further wideTime, up to mostUnits.
	stepBytes = 16 << 20

	narrowUnits, wideUnits, mostUnits = 1, 16, 4 * wideUnits
	// unknownUnits is for a shape that has not been seen to its end. The first to end tells what all that wait cost.
	unknownUnits, unknownConfinedUnits = 2 * wideUnits, 4

	// A get weighs getUnits, and one more for each getStepBytes, up to wideUnits. Its time is mostly the store's, and so counts for nothing.
	getUnits, getStepBytes = 2, 64 << 10

	// What a shape selects may have grown since.
	costLasts = 10 * time.Minute
	// mostShapes take about 10 MB.
	mostShapes = 1 << 17
)

// A cost is what reads of one shape have taken.
type cost struct {
	// bytes follows a larger answer at once, and a smaller one slowly, since pages and nodes differ.
	bytes int64
	// wait is the time until the answer begins, which shows a read that looks through much and selects little. It follows a
	// quicker answer at once, and a slower one slowly, so that an apiserver which stalls does not make every read look wide.
	wait time.Duration
	at   time.Time
}

// costs is not safe for concurrent use.
type costs map[Shape]cost

func (c costs) units(now time.Time, shape Shape) int {
	known, ok := c[shape]
	ok = ok && now.Sub(known.at) < costLasts
	switch {
	case shape.get:
		return int(min(getUnits+known.bytes/getStepBytes, wideUnits))
	case !ok && shape.confined:
		return unknownConfinedUnits
	case !ok:
		return unknownUnits
	case shape.indexed && known.bytes < (wideUnits-narrowUnits)*wideBytes:
		return int(narrowUnits + known.bytes/wideBytes)
	case known.bytes < wideBytes && known.wait < wideTime:
		return narrowUnits
	default:
		return int(min(wideUnits*max(1+known.bytes/stepBytes, int64(known.wait/wideTime)), mostUnits))
	}
}

// learn takes what a read has cost. One that was cut short may have been about to cost more, so it can only show that its shape is wide.
func (c costs) learn(shape Shape, took cost, whole bool) {
	known, ok := c[shape]
	switch {
	case !whole && (took.bytes < wideBytes || took.bytes < known.bytes || !ok && took.bytes < stepBytes):
		return
	case ok:
		took.bytes, took.wait = max(took.bytes, known.bytes*7/8), min(took.wait, known.wait+known.wait/4+time.Millisecond)
	case len(c) >= mostShapes:
		for anyone := range c {
			delete(c, anyone)
			break
		}
	}
	c[shape] = took
}
