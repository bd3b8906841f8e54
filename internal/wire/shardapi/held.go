package shardapi

import "example.com/keyspace.git/internal/wire/codec"

// FrameOffers, on a connection for reads, tells of values that the router holds. Package held has its form.
const FrameOffers = 48

// Held says which values the replies to a read may leave out, as package held describes.
type Held struct {
	Secret [16]byte // of the offers' fingerprints
	Floor  uint64   // offers of positions below it are withdrawn
	From   int64    // unless it is 0, the router has the values of the read's ranges from this revision on
}

func (h *Held) append(b []byte) []byte {
	if h == nil {
		return codec.AppendBytes(b, "")
	}
	return codec.AppendInt(codec.AppendUint(codec.AppendBytes(b, h.Secret[:]), h.Floor), h.From)
}

func readHeld(r *codec.Reader) *Held {
	secret := r.Bytes()
	if len(secret) != len(Held{}.Secret) {
		return nil
	}
	return &Held{Secret: [16]byte(secret), Floor: r.Uint(), From: r.Int()}
}
