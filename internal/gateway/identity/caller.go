package identity

import (
	"hash/maphash"
	"math/rand/v2"
	"strings"
	"sync/atomic"
)

// A Caller is who has sent one request.
type Caller struct {
	// User is nil unless a certificate names the caller. Otherwise Authorization is the header with its token, if it has one.
	User          *User
	Authorization string
	// ID tells users and tokens apart. It is 0 for a caller that has neither.
	ID uint64
	// Known says that the caller has a good certificate, or a token that an apiserver has taken. Any other caller is a stranger.
	// Node says that it has a node's certificate, or a token that has renewed a node's Lease.
	// Both decide how much of the gateway a caller may use, and grant nothing.
	Known, Node bool
}

// Account returns whom a request counts against. Strangers have one together, since anybody can make up more of them.
func (c Caller) Account() uint64 {
	if c.Known {
		return c.ID
	}
	return 0
}

var seed = maphash.MakeSeed()

const (
	tokenRows = 1 << 17
	// A token's ID has the first of these bits, and a user's the second. A slot has the third beside the ID of a token that has renewed.
	tokenBit, userBit, renewedBit = 1 << 61, 1 << 62, 1 << 63
)

// Callers remembers which tokens the apiservers have taken, by their hashes. A full row forgets one at random.
type Callers struct{ tokens [tokenRows][8]atomic.Uint64 }

// slot returns where a token is remembered, or else where it could be.
func (s *Callers) slot(id uint64) (slot *atomic.Uint64, held uint64) {
	row := &s.tokens[id%tokenRows]
	slot = &row[rand.N(len(row))]
	for i := range row {
		if held := row[i].Load(); held&^renewedBit == id {
			return &row[i], held
		} else if held == 0 {
			slot = &row[i]
		}
	}
	return slot, 0
}

// Of returns the caller of a request, given its connection's user and its Authorization header. As at an apiserver, a certificate comes first.
func (s *Callers) Of(user *User, authorization string) Caller {
	if user != nil {
		return Caller{User: user, ID: user.id, Known: true, Node: user.Node}
	}
	token := tokenOf(authorization)
	if token == "" {
		return Caller{}
	}
	id := maphash.String(seed, token)%tokenBit | tokenBit
	_, held := s.slot(id)
	return Caller{Authorization: authorization, ID: id, Known: held != 0, Node: held&renewedBit != 0}
}

// tokenOf returns the part of an Authorization header that an apiserver takes for a token, or nothing.
func tokenOf(authorization string) string {
	scheme, rest, _ := strings.Cut(strings.TrimSpace(authorization), " ")
	if !strings.EqualFold(scheme, "bearer") {
		return ""
	}
	token, _, _ := strings.Cut(rest, " ")
	return token
}

// Answered learns from the status with which an apiserver has answered a caller. renewal says that the request wrote a node's Lease.
func (s *Callers) Answered(c Caller, status int, renewal bool) {
	if c.User != nil || c.ID == 0 {
		return
	}
	switch slot, held := s.slot(c.ID); {
	case status == 401:
		slot.CompareAndSwap(held, 0)
	case status < 300 && renewal:
		slot.Store(c.ID | renewedBit)
	case !c.Known && held == 0 && (status < 300 || status == 404 || status == 409):
		slot.Store(c.ID)
	}
}
