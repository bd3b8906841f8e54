package balance

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// A gateway is short of cores while its goroutines, or its callers' sockets, wait for longer than shortOfCores.
	lookEvery, shortOfCores = 10 * time.Millisecond, 8 * time.Millisecond
	// Renewals pass a full link first, but wait for a core like all else. So such time counts for more.
	coresWeight = 2
)

// A StrainMeter measures for how much of the time a gateway's own link or cores hold its callers up. A slow store or apiserver does not move it.
type StrainMeter struct {
	linkFull func() time.Duration // in all
	starved  atomic.Int64         // the time.Duration in which it was short of cores, since the last reading

	readAt       time.Time
	lastLinkFull time.Duration
}

// StartStrainMeter measures until ctx ends. lag is how long a socket now waits to be read.
func StartStrainMeter(ctx context.Context, linkFull, lag func() time.Duration) *StrainMeter {
	m := &StrainMeter{linkFull: linkFull, readAt: time.Now(), lastLinkFull: linkFull()}
	go func() {
		for last := time.Now(); ctx.Err() == nil; last = time.Now() {
			time.Sleep(lookEvery)
			if took := time.Since(last); max(took-lookEvery, lag()) > shortOfCores {
				m.starved.Add(int64(took))
			}
		}
	}()
	return m
}

// Read returns the strain since the last call, from 0 to 1. Only one call may run at a time.
func (m *StrainMeter) Read() float64 {
	now, linkFull := time.Now(), m.linkFull()
	strained, long := max(linkFull-m.lastLinkFull, coresWeight*time.Duration(m.starved.Swap(0))), now.Sub(m.readAt)
	m.readAt, m.lastLinkFull = now, linkFull
	return min(float64(strained)/float64(max(long, 1)), 1)
}
