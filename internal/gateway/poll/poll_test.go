package poll

import (
	"net"
	"slices"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type reader func(buffer []byte)

func (r reader) Turn(buffer []byte) bool {
	r(buffer)
	return true
}

func (reader) Closed() {}

func TestAHurriedSocketPassesALongRound(t *testing.T) {
	const count = 4 * turnsInARow
	l := must(newLoop())
	defer l.end()
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	var peers []net.Conn
	var files, order []int
	for i := range count {
		peers = append(peers, must(net.Dial("tcp", listener.Addr().String())))
		defer peers[i].Close()
		s := &Socket{Conn: must(listener.Accept())}
		must(0, (&Loops{all: []*loop{l}}).Adopt(s, reader(func(buffer []byte) {
			if n, _ := s.Read(buffer); n > 0 {
				order = append(order, i)
			}
		})))
		files = append(files, s.file)
	}
	buffer := make([]byte, BufferBytes)
	l.round(files, buffer)
	for _, hurried := range []bool{true, false} {
		l.sockets[files[count-1]].Hurry(hurried)
		for _, peer := range peers {
			must(peer.Write([]byte{0}))
		}
		for len(l.bell.await()) < count {
		}
		order = nil
		l.round(files, buffer)
		if place := slices.Index(order, count-1); len(order) != count || (place == turnsInARow) != hurried {
			t.Errorf("hurried: %t. The last socket was read after %d of %d", hurried, place, len(order))
		}
	}
}
