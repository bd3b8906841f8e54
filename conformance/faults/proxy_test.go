package faults

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"hash/crc32"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// proxyVariable, in its environment, makes the test program a proxy.
const proxyVariable = "KEYSPACE_TEST_PROXY"

type direction struct{ From, To string }

// A route is the way from one process to one replica.
type route struct {
	Direction      direction
	Listen, Target string
	// A dialing replica's greeting has its Own address, which becomes the Alias by which the target knows it.
	Own, Alias string
}

// The weather is what befalls the bytes on the routes.
type weather struct {
	Cuts  []direction
	Delay time.Duration
}

// A proxy carries a network's bytes. It has a process of its own because it must not wait behind the
// clients: in an outage their calls pile up, and a proxy that they starved would prolong it for ever.
type proxy struct{ weather atomic.Pointer[weather] }

// runProxy reads routes and then each change of weather from standard input, until that ends.
// It writes a byte when a change is in force.
func runProxy() error {
	var p proxy
	var routes []route
	p.weather.Store(&weather{})
	orders := json.NewDecoder(os.Stdin)
	if err := orders.Decode(&routes); err != nil {
		return err
	}
	for _, r := range routes {
		listener, err := net.Listen("tcp", r.Listen)
		if err != nil {
			return err
		}
		go func() {
			for dialer, err := listener.Accept(); err == nil; dialer, err = listener.Accept() {
				go p.connect(dialer, r)
			}
		}()
	}
	for orders.More() {
		var w weather
		if err := orders.Decode(&w); err != nil {
			return err
		}
		p.weather.Store(&w)
		if _, err := os.Stdout.Write([]byte{0}); err != nil {
			return err
		}
	}
	return nil
}

// connect joins a dialer to its target.
func (p *proxy) connect(dialer net.Conn, r route) {
	defer dialer.Close()
	header := make([]byte, 8) // a length and a checksum
	if _, err := io.ReadFull(dialer, header); err != nil {
		return
	}
	greeting := make([]byte, binary.LittleEndian.Uint32(header))
	if _, err := io.ReadFull(dialer, greeting); err != nil {
		return
	}
	if r.Own != "" {
		greeting = bytes.Replace(greeting, []byte(r.Own), []byte(r.Alias), 1) // of the same length
		binary.LittleEndian.PutUint32(header[4:], crc32.Checksum(greeting, crc32.MakeTable(crc32.Castagnoli)))
	}
	d := r.Direction
	p.wait(d)
	target, err := net.Dial("tcp", r.Target)
	if err != nil {
		return
	}
	var carrying sync.WaitGroup
	carrying.Go(func() { p.carry(d, io.MultiReader(bytes.NewReader(append(header, greeting...)), dialer), target) })
	p.carry(direction{d.To, d.From}, target, dialer)
	carrying.Wait()
}

func (p *proxy) carry(d direction, from io.Reader, to net.Conn) {
	defer to.Close()
	for buffer := make([]byte, 256<<10); ; {
		size, err := from.Read(buffer)
		if delay := p.weather.Load().Delay; delay > 0 && err == nil {
			time.Sleep(delay) // what comes meanwhile goes in the next turn, so bytes take up to twice this
		}
		p.wait(d)
		if _, failed := to.Write(buffer[:size]); err != nil || failed != nil {
			return
		}
	}
}

func (p *proxy) wait(d direction) {
	for slices.Contains(p.weather.Load().Cuts, d) {
		time.Sleep(10 * time.Millisecond)
	}
}
