package simulation

import (
	"errors"
	"io"
	"math/rand/v2"
	"syscall"
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/replica/wal"
)

const (
	dataDir   = "/data"
	tickEvery = 25 * time.Millisecond
)

// A machine is all of a replica that outlives its process.
type machine struct {
	*world
	id      uint64
	member  uint64 // the one that it runs, or 0
	file    int    // its cluster file, among the operator's
	disk    *disk.Mem
	witness *wal.MemWitness
	copies  []*disk.Mem   // of the disk, taken earlier
	process *process      // nil while the replica is down
	endedAt time.Duration // its last process
	starts  int           // planned so far; only the last one happens

	// amnesiac: the disk may have lost acknowledged data, and has not been proven since.
	amnesiac bool
	// misled: the witness has gone back with the disk, and no peer has told the replica yet.
	misled bool
	// newcomer: the disk started empty, and has not been proven yet.
	newcomer bool
	trusted  logEnd // when the disk was last written while proven

	clockOffset time.Duration
	tickEvery   time.Duration
	syncTakes   time.Duration
	slowness    consensus.Slowness
	lateness    int // of its ticks: see consensus.Node.Late

	// The faults in force.
	paused, diskStalled, applyStalled, diskSlow, diskFull, diskCrowded int
	fuse                                                               int                          // disk operations until blow, if positive
	blow                                                               func()                       // runs in place of that operation, which fails
	loses                                                              func(consensus.Message) bool // of those that it sends; may be nil
	diskFailed                                                         bool                         // since the process started
}

func newMachine(w *world, id uint64) *machine {
	m := &machine{
		world: w, id: id, newcomer: true, witness: &wal.MemWitness{},
		tickEvery: w.between(tickEvery*9/10, tickEvery*11/10),
		syncTakes: pick(w, 200*time.Microsecond, 2*time.Millisecond, 20*time.Millisecond),
	}
	m.mount(disk.NewMem(w.rand.Uint64()))
	return m
}

func (m *machine) mount(d *disk.Mem) {
	m.disk = d
	d.SetHook(func(op disk.Op, _ string) error {
		if m.fuse--; m.fuse == 0 {
			m.diskFailed = true
			m.blow()
			return syscall.EIO
		}
		if m.diskFull > 0 && (op == disk.OpCreate || op == disk.OpWrite) {
			m.diskFailed = true
			return syscall.ENOSPC
		}
		return nil
	})
}

// files returns the disk as a replica has it: paced, in steps of any size, and with a reserve.
func (m *machine) files() disk.FS {
	paced := disk.InSteps(crowdableDisk{m.disk, m}, func() int { return 1 + m.rand.IntN(2*disk.SectorBytes) })
	return disk.Leaving(paced, dataDir, reservedBytes, reservedBytes)
}

const reservedBytes = 1 << 30

// A crowdableDisk has a little more free than the reserve, and during a fault nothing.
type crowdableDisk struct {
	*disk.Mem
	machine *machine
}

func (d crowdableDisk) Free(string) (int64, error) {
	if d.machine.diskCrowded > 0 {
		d.machine.diskFailed = true
		return 0, nil
	}
	return reservedBytes + 1<<20, nil
}

func (w *world) sealClock() time.Time { return time.Time{}.Add(w.now + w.clockSkip) }

func (m *machine) identity() wal.Identity {
	return wal.Identity{Cluster: "simulation", Shard: "default", Replica: m.member}
}

func (m *machine) found() {
	store := state.New()
	if m.shard != nil {
		store = m.shard.emptyState(m.world)
	}
	defer store.Close()
	snapshot := store.Snapshot()
	defer snapshot.Close()
	must(wal.Found(m.disk, dataDir, m.identity(), firstIDs(len(m.listed())), writerOf(snapshot)))
	m.newcomer = false
}

func writerOf(s *state.Snapshot) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := s.WriteTo(w)
		return err
	}
}

// startAfter starts the replica after a delay, in place of any earlier plan to.
func (m *machine) startAfter(delay time.Duration) {
	m.starts++
	planned := m.starts
	m.after(delay, func() {
		if planned == m.starts && m.process == nil && m.member != 0 {
			m.attempt(m.start)
		}
	})
}

func (m *machine) start() {
	m.diskFailed, m.clockOffset = false, m.between(0, time.Hour)
	log, err := wal.Open(wal.Options{
		FS: m.files(), Dir: dataDir, Identity: m.identity(), Witness: m.witness, Log: m.trace.With("replica", m.id),
		Rand:         rand.NewChaCha8([32]byte{byte(m.starts), byte(m.starts >> 8)}),
		SegmentBytes: pick(m.world, int64(4<<10), 32<<10), CacheBytes: pick(m.world, int64(100), 1<<20),
	})
	if errors.Is(err, syscall.ENOSPC) && m.diskFull == 0 && !m.amnesiac && !m.newcomer {
		violated("replica %d cannot open a sound log on a crowded disk: %w", m.id, err)
	}
	if err != nil {
		m.fail(err)
		return
	}
	if log.Standing().Lost && !m.amnesiac && !m.newcomer {
		violated("replica %d reports a loss, but its disk kept all that was synced: %s", m.id, log.Standing().Why)
	}
	m.misled = m.misled && log.Standing().Proven
	startProcess(m, log)
}

// A death unwinds the step during which a process dies.
type death struct{}

// attempt runs one step of the replica, which a fault may cut short.
func (m *machine) attempt(step func()) {
	defer func() {
		if cause := recover(); cause != nil && cause != (death{}) {
			panic(cause)
		}
	}()
	step()
}

// fail restarts the replica after an error from its log.
func (m *machine) fail(err error) {
	m.explain(err)
	m.kill()
	m.startAfter(m.between(time.Millisecond, 300*time.Millisecond))
}

// explain checks that an error from the log has a cause.
func (m *machine) explain(err error) {
	if !m.diskFailed {
		violated("replica %d failed on a sound disk: %w", m.id, err)
	}
	m.note("disk error", "replica", m.id, "error", err)
}

// kill ends the process. Its peers see its connections close.
func (m *machine) kill() {
	m.disk.Kill()
	if m.process == nil {
		return
	}
	m.process.end()
	member := m.member
	for _, peer := range m.machines {
		if peer != m {
			m.sendTo(peer, func(p *process) { p.node.PeerLost(member) })
		}
	}
}

// stopCleanly hands over and seals, as a replica does when it is asked to stop, and then runs stopped.
func (m *machine) stopCleanly(stopped func()) {
	m.receive(func(p *process) {
		p.stopped = stopped
		p.node.Handover(0, "stopping")
		var stop func()
		deadline := m.now + time.Second
		stop = func() {
			if p.node.Status().Leader == m.member && m.now < deadline {
				p.later(5*time.Millisecond, stop)
			} else {
				p.node.Stop(p.node.Status().Voters)
			}
		}
		stop()
	})
}

func (m *machine) wipeDisk() { m.mount(disk.NewMem(m.rand.Uint64())) }

// cutPower ends the process without a word to anyone.
func (m *machine) cutPower() {
	if m.process != nil {
		m.process.end()
	}
	m.disk.Crash()
	m.witness = &wal.MemWitness{}
}

// sendTo has the process that runs on a machine when a message arrives handle it.
func (m *machine) sendTo(to *machine, handle func(*process)) {
	m.network.send(m.id, to.id, func() { to.receive(handle) })
}

func (m *machine) receive(handle func(*process)) {
	if p := m.process; p != nil {
		p.run(func() { handle(p) })
	}
}

// diskDelay returns how long one write and sync takes.
func (m *machine) diskDelay() time.Duration {
	if m.diskSlow > 0 {
		return m.between(50*time.Millisecond, 600*time.Millisecond)
	}
	return m.between(m.syncTakes/4, m.syncTakes)
}

func (w *world) countAmnesiacs() int {
	n := 0
	for _, m := range w.machines {
		if m.amnesiac {
			n++
		}
	}
	return n
}
