package rpc

// A block of at most this many bytes is its own key.
const knownBlockBytes = 16

// knownBlocks are the last header blocks that only named entries of the HPACK table. Such a block means the same until the table changes.
type knownBlocks struct {
	blocks *[4]knownBlock // nil until the connection has had many such
	seen   int
}

type knownBlock struct {
	bytes   [knownBlockBytes]byte // zero if it is unused
	headers headers
}

func keyOf(block []byte) (key [knownBlockBytes]byte, ok bool) {
	copy(key[:], block)
	return key, len(block) > 0 && len(block) <= len(key) && block[len(block)-1] != 0
}

// recall reports whether it has set h to what a whole block says.
func (k *knownBlocks) recall(block []byte, h *headers) bool {
	if key, ok := keyOf(block); ok && k.blocks != nil {
		for i := range k.blocks {
			if known := &k.blocks[i]; known.bytes == key {
				*h = known.headers
				return true
			}
		}
	}
	return false
}

// learn takes each fragment that has been decoded, and whether it was a whole block.
func (k *knownBlocks) learn(fragment []byte, h *headers, whole bool) {
	const indexed, longIndex, many = 0x80, 0xff, 64
	key, ok := keyOf(fragment)
	for i := 0; ok && i < len(fragment); i++ {
		ok = fragment[i] > indexed && fragment[i] != longIndex
	}
	switch {
	case !ok || !whole:
		for i := 0; k.blocks != nil && i < len(k.blocks); i++ {
			clear(k.blocks[i].bytes[:])
		}
		return
	case k.seen == many:
		k.blocks = new([4]knownBlock)
	}
	if k.seen++; k.blocks != nil {
		k.blocks[k.seen%len(k.blocks)] = knownBlock{key, *h}
	}
}
