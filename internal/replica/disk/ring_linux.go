package disk

import (
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

type submission struct {
	opcode, flags   uint8
	_               uint16
	fd              int32
	offset, address uint64
	length, opFlags uint32
	_               [4]uint64
}
type completion struct {
	_      uint64
	result int32
	_      uint32
}
type params struct {
	sqEntries, cqEntries, flags, _, _, features uint32
	_                                           [4]uint32
	sq                                          struct{ head, tail, _, _, _, _, array, _, _, _ uint32 }
	cq                                          struct{ head, tail, _, _, _, cqes, _, _, _, _ uint32 }
}
type Ring struct {
	file                   *os.File
	raw                    syscall.RawConn
	sqTail, cqHead, cqTail *atomic.Uint32
	sqe                    *submission
	cqes                   *[2]completion
}

func NewRing() *Ring {
	var p params
	fd, _, e := syscall.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&p)), 0)
	if e != 0 {
		panic(e)
	}
	m, err := syscall.Mmap(int(fd), 0, 4096, 3, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	s, err := syscall.Mmap(int(fd), 0x10000000, 64, 3, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	w := func(o uint32) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&m[o])) }
	syscall.SetNonblock(int(fd), true)
	r := &Ring{file: os.NewFile(fd, "ring"), sqTail: w(p.sq.tail), cqHead: w(p.cq.head), cqTail: w(p.cq.tail), sqe: (*submission)(unsafe.Pointer(&s[0])), cqes: (*[2]completion)(unsafe.Pointer(&m[p.cq.cqes]))}
	r.raw, _ = r.file.SyscallConn()
	return r
}

func (r *Ring) Write(file int, b []byte, offset int64) {
	*r.sqe = submission{opcode: 23, flags: 16, fd: int32(file), offset: uint64(offset), address: uint64(uintptr(unsafe.Pointer(&b[0]))), length: uint32(len(b)), opFlags: unix.RWF_DSYNC}
	r.sqTail.Add(1)
	sent := false
	if err := r.raw.Read(func(fd uintptr) bool {
		if !sent {
			sent = true
			if _, _, e := syscall.RawSyscall6(unix.SYS_IO_URING_ENTER, fd, 1, 0, 0, 0, 0); e != 0 {
				panic(e)
			}
		}
		return r.cqHead.Load() != r.cqTail.Load()
	}); err != nil {
		panic(err)
	}
	if n := r.cqes[r.cqHead.Load()&1].result; int(n) != len(b) {
		panic(n)
	}
	r.cqHead.Add(1)
	runtime.KeepAlive(b)
}
