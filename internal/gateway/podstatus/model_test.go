package podstatus

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// A model has kubelets, a gateway's Turns and apiservers, on a simulated clock.
type model struct {
	dice   *rand.Rand
	now    time.Duration
	agenda agenda
	steps  int

	turns     *Turns
	forward   bool            // the gateway judges nothing
	cores     []time.Duration // when each of the apiservers' is free
	storeTime time.Duration   // for which each request then waits, on average
	worked    time.Duration
	noProbes  bool   // so crashing pods are ready whenever they run
	hung      string // a namespace whose webhook hangs
	nodes     []*modelNode

	cacheCost time.Duration // of each stored status, at the apiservers' caches
	cacheFree time.Duration // when they will have taken in all that is stored

	delays  map[string][]time.Duration // by namespace, from each change until it or a later one is stored
	refused map[string]int
}

// What the apiservers' cores take, roughly, with pods of 9 KB. The model's pods have one container and a readiness probe.
const (
	getCost, patchCost, deleteCost = 2 * time.Millisecond, 12 * time.Millisecond, 6 * time.Millisecond
	webhookTimeout                 = 10 * time.Second
	// A kubelet makes 50 calls a second with a burst of 100, and tries all its unsent statuses every 10 s.
	callEvery, callBurst, repairEvery = 20 * time.Millisecond, 100, 10 * time.Second
)

func newModel(seed uint64, nodes, cores int) *model {
	m := &model{
		dice: rand.New(rand.NewPCG(seed, 0)), turns: NewTurns(start), cores: make([]time.Duration, cores), storeTime: 4 * time.Millisecond,
		delays: map[string][]time.Duration{}, refused: map[string]int{},
	}
	m.every(TickEvery, func() { m.turns.Tick(m.clock()) })
	for id := range uint64(nodes) {
		n := &modelNode{model: m, id: id, nextCall: -time.Hour}
		m.nodes = append(m.nodes, n)
		m.every(repairEvery, n.wake)
	}
	return m
}

type step struct {
	at     time.Duration
	number int
	do     func()
}

type agenda []step

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].number < a[j].number
}
func (a *agenda) Push(s any) { *a = append(*a, s.(step)) }
func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

func (m *model) clock() time.Time { return start.Add(m.now) }

func (m *model) upTo(d time.Duration) time.Duration { return time.Duration(m.dice.Int64N(int64(d))) }

func (m *model) after(d time.Duration, do func()) {
	m.steps++
	heap.Push(&m.agenda, step{m.now + d, m.steps, do})
}

// every begins at a random phase.
func (m *model) every(period time.Duration, do func()) {
	var again func()
	again = func() {
		do()
		m.after(period, again)
	}
	m.after(m.upTo(period), again)
}

func (m *model) run(d time.Duration) {
	for end := m.now + d; m.now < end; {
		next := heap.Pop(&m.agenda).(step)
		m.now = next.at
		next.do()
	}
}

// runUntilStored returns how long it took until all those pods' statuses were right, or 10 minutes.
func (m *model) runUntilStored(pods []*modelPod) time.Duration {
	began := m.now
	for m.now-began < 10*time.Minute && slices.ContainsFunc(pods, func(p *modelPod) bool { return len(p.unsent) > 0 || p.changing }) {
		m.run(100 * time.Millisecond)
	}
	return m.now - began
}

// work has the apiservers serve a request, first come first served.
func (m *model) work(cost time.Duration, then func()) {
	cost = cost/2 + m.upTo(cost)
	core := slices.Index(m.cores, slices.Min(m.cores))
	m.cores[core], m.worked = max(m.cores[core], m.now)+cost, m.worked+cost
	m.after(m.cores[core]-m.now+m.storeTime/2+m.upTo(m.storeTime), then)
}

func (m *model) cacheLag() time.Duration { return max(m.cacheFree-m.now, 0) }

// followCacheLag does what the gateway's loop does.
func (m *model) followCacheLag() {
	m.after(500*time.Millisecond, func() {
		lag, wanted := min(m.cacheLag(), LateCache), m.turns.WantsCacheLag(m.clock())
		m.after(lag, func() {
			if wanted {
				m.turns.CacheLags(m.clock(), lag)
			}
			m.followCacheLag()
		})
	})
}

func (m *model) p99(namespace string) time.Duration {
	delays := slices.Sorted(slices.Values(m.delays[namespace]))
	return delays[len(delays)*99/100].Round(time.Millisecond)
}

// A modelNode sends one status at a time, as fleet's statusQueue and a kubelet do.
type modelNode struct {
	*model
	id             uint64
	pods           []*modelPod
	sending, woken bool
	nextCall       time.Duration
}

type modelPod struct {
	Pod
	node            *modelNode
	namespace       string
	current, stored state
	unsent          []time.Duration // the times of its changes
	changing        bool            // more changes will come
	life            int             // raised to end the changes that are planned
	patches         int
}

func (n *modelNode) add(namespace, workload string, is state) *modelPod {
	p := &modelPod{Pod: PodOf(n.id, namespace, fmt.Sprint(workload, "-", len(n.pods))), node: n, namespace: namespace, current: is, stored: is}
	n.pods = append(n.pods, p)
	return p
}

func (n *modelNode) wake() {
	if n.sending {
		n.woken = true
		return
	}
	due := slices.DeleteFunc(slices.Clone(n.pods), func(p *modelPod) bool { return len(p.unsent) == 0 })
	n.dice.Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] })
	n.sending, n.woken = true, false
	n.sendAll(due)
}

func (n *modelNode) sendAll(due []*modelPod) {
	if len(due) > 0 {
		n.send(due[0], func() { n.sendAll(due[1:]) })
		return
	}
	n.sending = false
	if n.woken {
		n.wake()
	}
}

// call waits for the kubelet's own limit on calls.
func (n *modelNode) call(do func()) {
	n.nextCall = max(n.nextCall+callEvery, n.now-callBurst*callEvery)
	n.after(max(n.nextCall-n.now, time.Millisecond), do)
}

func (n *modelNode) get(p *modelPod, got, failed func()) {
	judged := func(seat *Seat, passes bool) {
		if !passes {
			n.refused[p.namespace]++
			n.after(0, failed)
			return
		}
		n.work(getCost, func() {
			n.turns.Answered(n.clock(), seat, true)
			got()
		})
	}
	n.call(func() {
		if n.forward {
			judged(nil, true)
		} else {
			n.turns.Get(n.clock(), p.Pod, 1, 0, judged)
		}
	})
}

func (n *modelNode) send(p *modelPod, next func()) {
	sent, changes := p.current, len(p.unsent)
	done := func() {
		for _, at := range p.unsent[:changes] {
			n.delays[p.namespace] = append(n.delays[p.namespace], n.now-at)
		}
		p.unsent = p.unsent[changes:]
		next()
	}
	patched := func() {
		p.stored = sent
		p.patches++
		n.cacheFree = max(n.cacheFree, n.now) + n.cacheCost
		if sent == stopped {
			n.get(p, func() { n.call(func() { n.work(deleteCost, done) }) }, next)
		} else {
			done()
		}
	}
	patch := func() {
		seat := n.turns.take(n.clock(), p.Pod, 1, changesBetween[p.stored][sent])
		if p.namespace == n.hung {
			n.after(webhookTimeout, func() {
				n.turns.Answered(n.clock(), seat, true) // since the webhook is one whose failures are ignored
				patched()
			})
			return
		}
		n.work(patchCost, func() {
			n.turns.Answered(n.clock(), seat, true)
			patched()
		})
	}
	n.get(p, func() { n.call(patch) }, next)
}

func (p *modelPod) enter(s state) {
	p.current, p.unsent = s, append(p.unsent, p.node.now)
	p.node.wake()
}

// later does nothing if the pod has been given another life by then.
func (p *modelPod) later(d time.Duration, do func()) {
	life := p.life
	p.changing = true
	p.node.after(d, func() {
		if p.life == life {
			p.changing = false
			do()
		}
	})
}

// begin takes a new pod to where its container runs.
func (p *modelPod) begin(then func()) *modelPod {
	p.node.turns.Announce(p.node.clock(), p.Pod, Starting)
	p.enter(creating)
	p.later(550*time.Millisecond+p.node.upTo(time.Second), func() {
		p.enter(unready)
		then()
	})
	return p
}

func (p *modelPod) becomeReady() { p.later(100*time.Millisecond, func() { p.enter(healthy) }) }

// crashEvery makes three changes in each period.
func (p *modelPod) crashEvery(period time.Duration) {
	next := map[state]state{crashed: backingOff, backingOff: restarted}[p.current]
	if next == pending {
		next = crashed
	}
	if next == restarted && p.node.noProbes {
		next = restartedReady
	}
	p.later(period/6+p.node.upTo(period/3), func() {
		p.enter(next)
		p.crashEvery(period)
	})
}

func (p *modelPod) stopChanging() { p.life, p.changing = p.life+1, false }

func (p *modelPod) delete() {
	p.stopChanging()
	p.node.turns.Announce(p.node.clock(), p.Pod, Deleting)
	p.enter(p.current)
	p.later(p.node.upTo(time.Second), func() { p.enter(stopped) })
}

// control has a controller do something to each of so many pods, with as many calls under way as the apiservers' fairness allows it.
// It returns when all are done.
func (m *model) control(pods int, cost time.Duration, do func(number int)) {
	begun, done := 0, 0
	var call func()
	call = func() {
		if begun == pods {
			return
		}
		number := begun
		begun++
		m.work(cost, func() {
			do(number)
			done++
			call()
		})
	}
	for range 3 * len(m.cores) {
		call()
	}
	for done < pods {
		m.run(TickEvery)
	}
}

// deploy makes a workload's pods on all nodes in turn. The cost is that of the creation, the binding, the token and the Events.
func (m *model) deploy(namespace, workload string, count int, then func(*modelPod)) (pods []*modelPod) {
	first := m.dice.IntN(len(m.nodes))
	m.control(count, 20*time.Millisecond, func(number int) {
		p := m.nodes[(first+number)%len(m.nodes)].add(namespace, workload, pending)
		pods = append(pods, p.begin(func() { then(p) }))
	})
	return pods
}

// live has other tenants go about their business: ready pods fail a probe and recover, and small workloads start.
func (m *model) live() {
	var ready []*modelPod
	for i, n := range m.nodes {
		ready = append(ready, n.add("apps", fmt.Sprint("app", i%20), healthy))
	}
	m.every(20*time.Second/time.Duration(len(m.nodes)), func() {
		p := ready[m.dice.IntN(len(ready))]
		p.enter(map[state]state{healthy: unready, unready: healthy}[p.current])
	})
	m.every(5*time.Second, func() {
		workload := fmt.Sprint("new", m.steps)
		for range 10 {
			p := m.nodes[m.dice.IntN(len(m.nodes))].add("quiet", workload, pending)
			p.begin(p.becomeReady)
		}
	})
}
