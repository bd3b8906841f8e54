package gateway

import (
	"sync"

	"example.com/keyspace.git/internal/gateway/room"
)

// unreadBytes counts what the gateway holds of a watch's answer, and has room for it only while there is any.
// Nearly all watches hold nothing nearly all the time. It is safe for concurrent use.
type unreadBytes struct {
	room  *room.Room
	claim room.Claim // for as much as an apiserver may send ahead

	mu            sync.Mutex
	bytes         int
	taken, closed bool
}

func (u *unreadBytes) add(bytes int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.bytes += bytes
	if u.bytes == 0 {
		u.giveLocked()
	}
}

// haveRoom takes room if any bytes are held, and reports false if there is none.
func (u *unreadBytes) haveRoom() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.bytes == 0 || u.taken || u.closed {
		return true
	}
	u.taken = u.room.Take(u.claim)
	return u.taken
}

// close says that the stream holds nothing, and never will.
func (u *unreadBytes) close() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.closed = true
	u.giveLocked()
}

func (u *unreadBytes) giveLocked() {
	if u.taken {
		u.taken = false
		u.room.Give(u.claim)
	}
}
