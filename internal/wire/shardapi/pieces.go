package shardapi

import "sync/atomic"

// Pieces are the events of a reply to OpChanges that a router has merged from stripes, and has left where they were received.
// Copying them together would be most of the work that one goroutine must do for every change.
type Pieces struct {
	Events [][]byte // in order, each of whole events
	Blocks []*Block // which those are in. Each is held once
}

// Release lets go of the blocks. It is optional.
func (p *Pieces) Release() {
	for _, b := range p.Blocks {
		b.Release()
	}
}

// A Block is memory that several replies may share.
type Block struct {
	Memory  []byte
	holds   atomic.Int32
	recycle func()
}

// NewBlock returns one that is held once. When nobody holds it, recycle is called.
func NewBlock(memory []byte, recycle func()) *Block {
	b := &Block{Memory: memory, recycle: recycle}
	return b.Hold()
}

// Hold adds a hold to the caller's own, and returns b.
func (b *Block) Hold() *Block {
	b.holds.Add(1)
	return b
}

// Release ends one hold.
func (b *Block) Release() {
	if b.holds.Add(-1) == 0 {
		b.recycle()
	}
}
