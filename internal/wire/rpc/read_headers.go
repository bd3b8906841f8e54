package rpc

import "slices"

// knownBlocks keeps what the last few header blocks meant, since a peer's calls and answers mostly repeat them.
//
// It holds only blocks that are all references to the HPACK table. Those leave the table as it is, so they
// mean the same until another kind of block has come, which empties it. A nil knownBlocks knows none.
type knownBlocks struct {
	blocks [4]struct {
		bytes   []byte
		meaning headers
	}
	count int // ever added since it was last emptied
}

func (k *knownBlocks) find(block []byte) *headers {
	for i := 0; k != nil && i < min(k.count, len(k.blocks)); i++ {
		if string(k.blocks[i].bytes) == string(block) {
			return &k.blocks[i].meaning
		}
	}
	return nil
}

// note takes each fragment that has been decoded. whole says that it is all of its block.
func (k *knownBlocks) note(fragment []byte, whole bool, meaning *headers) {
	const mostBytes, indexed, longIndex = 32, 0x80, 0xff
	switch {
	case k == nil:
	case !whole || len(fragment) > mostBytes || slices.ContainsFunc(fragment, func(b byte) bool { return b < indexed || b == longIndex }):
		k.count = 0
	default:
		known := &k.blocks[k.count%len(k.blocks)]
		known.bytes, known.meaning = append(known.bytes[:0], fragment...), *meaning
		k.count++
	}
}
