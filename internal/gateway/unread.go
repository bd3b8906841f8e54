package gateway

import (
	"sync"

	"example.com/keyspace.git/internal/gateway/room"
)

// unreadBytes counts what the gateway holds of an answer, and has room for it only while there is any.
// Nearly all watches hold nothing nearly all the time. It is safe for concurrent use.
type unreadBytes struct {
	room  *room.Room
	claim room.Claim // for as much as an apiserver may send ahead. Larger events take it several times

	mu         sync.Mutex
	bytes      int // that the caller has yet to take
	unfinished int // of a large event whose end has yet to come
	taken      int64
	closed     bool
}

func (u *unreadBytes) add(bytes int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.bytes += bytes
	u.giveSpareLocked()
}

// hold is resume.Options' Hold. An event that fits the claim needs no room for the moment in which it arrives, so watches that are behind cannot stop it.
func (u *unreadBytes) hold(bytes int) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.unfinished = 0
	if int64(bytes) > u.claim.Bytes {
		u.unfinished = bytes
	}
	u.giveSpareLocked()
	return u.unfinished == 0 || u.takeLocked()
}

// haveRoom takes room if any bytes are held, and reports false if there is none.
func (u *unreadBytes) haveRoom() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.takeLocked()
}

// close says that the stream holds nothing, and never will.
func (u *unreadBytes) close() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.closed = true
	u.giveSpareLocked()
}

// neededLocked returns how many times the claim is needed.
func (u *unreadBytes) neededLocked() int64 {
	if u.closed {
		return 0
	}
	return (int64(u.bytes+u.unfinished) + u.claim.Bytes - 1) / u.claim.Bytes
}

func (u *unreadBytes) takeLocked() bool {
	for u.taken < u.neededLocked() && u.room.Take(u.claim) {
		u.taken++
	}
	return u.taken >= u.neededLocked()
}

func (u *unreadBytes) giveSpareLocked() {
	for ; u.taken > u.neededLocked(); u.taken-- {
		u.room.Give(u.claim)
	}
}
