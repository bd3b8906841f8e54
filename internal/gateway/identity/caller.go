package identity

import (
	"hash/maphash"
	"strings"
	"sync/atomic"
)

// A Caller is who has sent one request.
type Caller struct {
	// User is nil unless a certificate names the caller.
	User *User
	// ID tells users and tokens apart. It is 0 for a caller that has neither.
	ID uint64
	// Known says that the caller has a good certificate, or a token that an apiserver has taken. Any other caller is a stranger.
	// It decides how much of the gateway a caller may use, and grants nothing at an apiserver.
	Known bool
}

// Account returns whom a request counts against. Strangers have one together, since anybody can make up more of them.
func (c Caller) Account() uint64 {
	if c.Known {
		return c.ID
	}
	return 0
}

var seed = maphash.MakeSeed()

const tokenSlots = 1 << 20

// Callers remembers which tokens the apiservers have taken, by their hashes. Of two that share a slot, it remembers the later.
type Callers struct{ tokens [tokenSlots]atomic.Uint64 }

// Of returns the caller of a request, given its connection's user and its Authorization header. As at an apiserver, a certificate comes first.
func (s *Callers) Of(user *User, authorization string) Caller {
	if user != nil {
		return Caller{User: user, ID: maphash.String(seed, user.GetName()) | 1<<63, Known: true}
	}
	scheme, rest, _ := strings.Cut(strings.TrimSpace(authorization), " ")
	token, _, _ := strings.Cut(rest, " ")
	if token == "" || !strings.EqualFold(scheme, "bearer") {
		return Caller{}
	}
	id := maphash.String(seed, token)>>2 | 1<<62
	return Caller{ID: id, Known: s.tokens[id%tokenSlots].Load() == id}
}

// Answered learns from the status with which an apiserver has answered a caller.
func (s *Callers) Answered(c Caller, status int) {
	switch slot := &s.tokens[c.ID%tokenSlots]; {
	case c.User != nil || c.ID == 0:
	case status == 401:
		slot.CompareAndSwap(c.ID, 0)
	case !c.Known && (status < 300 || status == 404 || status == 409):
		slot.Store(c.ID)
	}
}
