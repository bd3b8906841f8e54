package identity

import (
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"k8s.io/apiserver/pkg/authentication/user"
)

// A Caller is who has sent one request.
type Caller struct {
	// User is nil unless a certificate names the caller. Otherwise Authorization is the header with its token, if it has one.
	User          *User
	Authorization string
	// ID tells users and tokens apart. It is 0 for a caller that has neither.
	ID uint64
	// Known says that the caller has a good certificate, or a token that an apiserver has taken. Any other caller is a stranger.
	// Node says that it has a node's certificate, or a token that has renewed a node's Lease, and whose user an apiserver has then called a node.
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
	// A token's ID has the first of these bits, and a user's the second.
	tokenBit, userBit = 1 << 61, 1 << 62
	// Beside a token's ID, a slot has the first of these from when its review begins, and the second if that has found a node.
	reviewedBit, nodeBit = 1 << 62, 1 << 63
	mostReviews          = 32
)

// Callers remembers which tokens the apiservers have taken, by their hashes. A full row forgets one at random.
type Callers struct {
	tokens   [tokenRows][8]atomic.Uint64
	groupsOf func(Caller) ([]string, error)
	reviews  chan struct{} // under way
}

// NewCallers takes a way to ask an apiserver for the groups of a token's user.
func NewCallers(groupsOf func(Caller) ([]string, error)) *Callers {
	return &Callers{groupsOf: groupsOf, reviews: make(chan struct{}, mostReviews)}
}

// slot returns where a token is remembered, or else where it could be.
func (s *Callers) slot(id uint64) (slot *atomic.Uint64, held uint64) {
	row := &s.tokens[id%tokenRows]
	slot = &row[rand.N(len(row))]
	for i := range row {
		if held := row[i].Load(); held&^(reviewedBit|nodeBit) == id {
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
	return Caller{Authorization: authorization, ID: id, Known: held != 0, Node: held&nodeBit != 0}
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

// Answered learns from the status with which an apiserver has answered a caller. renewal says that the request wrote a node's Lease. It never waits.
func (s *Callers) Answered(c Caller, status int, renewal bool) {
	if c.User != nil || c.ID == 0 {
		return
	}
	switch slot, held := s.slot(c.ID); {
	case status == 401:
		slot.CompareAndSwap(held, 0)
	case status < 300 && renewal:
		if held&reviewedBit == 0 && slot.Swap(c.ID|reviewedBit) != c.ID|reviewedBit {
			go s.review(c, slot)
		}
	case !c.Known && held == 0 && (status < 300 || status == 404 || status == 409):
		slot.Store(c.ID)
	}
}

// review finds whether a token that has renewed is a node's, since any user may be allowed to write a Lease. If it fails, the next renewal tries again.
func (s *Callers) review(c Caller, slot *atomic.Uint64) {
	s.reviews <- struct{}{}
	defer func() { <-s.reviews }()
	c.Known = true
	switch groups, err := s.groupsOf(c); {
	case err != nil:
		slot.CompareAndSwap(c.ID|reviewedBit, c.ID)
	case slices.Contains(groups, user.NodesGroup):
		slot.CompareAndSwap(c.ID|reviewedBit, c.ID|reviewedBit|nodeBit)
	}
}
