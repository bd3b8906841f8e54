package simulation

import "time"

// sizes counts replicas. Each number means the machines with the lowest IDs.
type sizes struct {
	listed  int // in the cluster file, which a process reads when it starts
	started int
	voting  int // for certain; more may vote while the shard grows
}

func firstIDs(n int) []uint64 {
	ids := make([]uint64, n)
	for i := range ids {
		ids[i] = uint64(i + 1)
	}
	return ids
}

// grow plays an operator who brings every machine into the shard, faults or not: the
// founders restart on the new file, the newcomers start empty, and the leader adds them.
func (w *world) grow() {
	w.note("growth", "from", w.voting, "to", len(w.machines))
	w.listed = len(w.machines)
	var delay time.Duration
	for _, m := range w.machines[:w.started] {
		delay += w.between(0, 500*time.Millisecond)
		w.after(delay, func() {
			m.kill()
			m.startAfter(w.upTo(100 * time.Millisecond))
		})
	}
	w.after(delay, func() {
		newcomers := w.machines[w.started:]
		w.started = len(w.machines)
		for _, m := range newcomers {
			m.startAfter(w.upTo(time.Second))
		}
		w.changeMembers()
	})
}

func (w *world) changeMembers() {
	if w.grown() {
		return
	}
	for _, m := range w.machines {
		m.receive(func(p *process) {
			if p.node.ChangeMembers() == "" {
				w.voting = len(w.machines)
			}
		})
	}
	w.after(w.upTo(500*time.Millisecond), w.changeMembers)
}

func (w *world) grown() bool { return w.voting == len(w.machines) }
