package faults

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"keyspace/internal/host"
)

// A network puts a proxy between each of a shard's processes and each of its
// replicas. It needs no privileges: every process runs from a view of the
// cluster's directory, whose cluster file has proxies for the other replicas.
//
// A cut holds bytes and hang-ups back, in one direction, and delivers them late
// when it is healed. The other direction flows on, as it would not for long
// under a packet filter, where TCP's acknowledgements are lost too.
type network struct {
	s     *stage
	cut   sync.Map     // of direction
	delay atomic.Int64 // nanoseconds, of all bytes
}

type direction struct{ from, to string }

func newNetwork(s *stage) *network {
	n := &network{s: s}
	file, err := os.ReadFile(filepath.Join(s.Dir, "cluster.yaml"))
	s.must(err)
	placement := func(id string) *regexp.Regexp { return regexp.MustCompile(`(?m)^(  ` + id + `: local:)(\d+)$`) }
	direct := map[string]string{}
	for _, id := range s.members {
		direct[id] = "127.0.0.1:" + string(placement(id).FindSubmatch(file)[2])
	}
	ports, next := map[direction]int{}, s.Port+100
	for _, from := range s.everyone() {
		view := file
		for _, to := range without(s.members, from) {
			ports[direction{from, to}] = next
			view = placement(to).ReplaceAll(view, fmt.Appendf(nil, "${1}%d", next))
			next += 2 // a replica's admin port follows its own
		}
		s.must(os.MkdirAll(n.view(from), 0o700))
		s.must(os.WriteFile(filepath.Join(n.view(from), "cluster.yaml"), view, 0o600))
		for _, shared := range []string{"host.json", "data", "logs", "run"} {
			s.must(os.Symlink(filepath.Join(s.Dir, shared), filepath.Join(n.view(from), shared)))
		}
	}
	for d, port := range ports {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		s.must(err)
		s.t.Cleanup(func() { listener.Close() })
		go func() {
			for dialer, err := listener.Accept(); err == nil; dialer, err = listener.Accept() {
				go n.connect(dialer, d, direct, fmt.Sprint("127.0.0.1:", ports[direction{d.to, d.from}]))
			}
		}()
	}
	s.t.Cleanup(func() {
		n.cut.Clear()
		for _, id := range s.members {
			_ = host.Release(n.view(id)) // at worst a few bytes stay in shared memory
		}
	})
	return n
}

func (n *network) view(id string) string { return filepath.Join(n.s.Dir, "views", id) }

// connect joins a dialer to its target. A replica's greeting has its address,
// which becomes the alias by which the target knows it.
func (n *network) connect(dialer net.Conn, d direction, direct map[string]string, alias string) {
	defer dialer.Close()
	header := make([]byte, 8) // a length and a checksum
	if _, err := io.ReadFull(dialer, header); err != nil {
		return
	}
	greeting := make([]byte, binary.LittleEndian.Uint32(header))
	if _, err := io.ReadFull(dialer, greeting); err != nil {
		return
	}
	if own, isReplica := direct[d.from]; isReplica {
		greeting = bytes.Replace(greeting, []byte(own), []byte(alias), 1) // of the same length
		binary.LittleEndian.PutUint32(header[4:], crc32.Checksum(greeting, crc32.MakeTable(crc32.Castagnoli)))
	}
	n.wait(d)
	target, err := net.Dial("tcp", direct[d.to])
	if err != nil {
		return
	}
	var carrying sync.WaitGroup
	carrying.Go(func() { n.carry(d, io.MultiReader(bytes.NewReader(append(header, greeting...)), dialer), target) })
	n.carry(direction{d.to, d.from}, target, dialer)
	carrying.Wait()
}

func (n *network) carry(d direction, from io.Reader, to net.Conn) {
	defer to.Close()
	for buffer := make([]byte, 256<<10); ; {
		size, err := from.Read(buffer)
		if delay := time.Duration(n.delay.Load()); delay > 0 && err == nil {
			time.Sleep(delay) // what comes meanwhile goes in the next turn, so bytes take up to twice this
		}
		n.wait(d)
		if _, failed := to.Write(buffer[:size]); err != nil || failed != nil {
			return
		}
	}
}

func (n *network) wait(d direction) {
	for _, cut := n.cut.Load(d); cut; _, cut = n.cut.Load(d) {
		time.Sleep(10 * time.Millisecond)
	}
}

// drop stops what some processes send to others.
func (s *stage) drop(from, to []string) {
	s.t.Logf("%v: cut from %v to %v", s.now(), from, to)
	for _, a := range from {
		for _, b := range to {
			s.network.cut.Store(direction{a, b}, true)
		}
	}
}

func (s *stage) separate(a, b []string) {
	s.drop(a, b)
	s.drop(b, a)
}

func (s *stage) heal() {
	s.t.Logf("%v: heal", s.now())
	s.network.cut.Clear()
}
