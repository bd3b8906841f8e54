package netpace

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	ms   = time.Millisecond
	tick = 250 * time.Microsecond // of the model
)

// A hop is a model of a network's slowest part: one queue, first come first served.
type hop struct {
	capacity  float64
	roundTrip time.Duration
	// stall stops it for up to that long, about ten times a second.
	stall time.Duration
	// dips slow it to a fifth for 200 ms in every three seconds.
	dips bool
	// stutters make each dip three, with 100 ms between them.
	stutters bool
	// foreign is a queue that stands from the tenth second, whatever is sent.
	foreign time.Duration
}

// A flow is a model of a socket. As TCP does, it sends until a megabyte is in flight.
type flow struct {
	priority    Priority
	demand      float64 // 0 for all that it can send
	modest      bool
	from, until time.Duration

	governor
	sample
	backlog, lately, total float64
}

type parcel struct {
	flow         *flow
	bytes        float64
	sent, leaves time.Duration
}

// run returns the p99 of the hop's queue, and each flow's mean rate while it had something to send.
func (h hop) run(paced bool, flows ...flow) (time.Duration, []float64) {
	const length = 60 * time.Second
	random := rand.New(rand.NewPCG(1, 1))
	for i := range flows {
		f := &flows[i]
		f.governor, f.sample = newGovernor(f.priority), sample{segmentBytes: 1448, shortest: h.roundTrip, roundTrip: h.roundTrip}
		if f.until == 0 {
			f.until = length
		}
	}
	var (
		parcels []parcel
		queues  []time.Duration
		free    time.Duration
	)
	for now := time.Duration(0); now < length; now += tick {
		free = max(free, now)
		if h.stall > 0 && random.IntN(int(100*ms/tick)) == 0 {
			free += time.Duration(random.Int64N(int64(h.stall)))
		}
		queues = append(queues, free-now)
		capacity := h.capacity
		if left := 3*time.Second - now%(3*time.Second); h.dips && left < 200*ms || h.stutters && left < 800*ms && left%(300*ms) < 200*ms {
			capacity /= 5
		}
		for i := range flows {
			f := &flows[i]
			if bytes := f.send(now); bytes > 0 {
				free += time.Duration(bytes / capacity * float64(time.Second))
				parcels = append(parcels, parcel{f, bytes, now, free})
			}
		}
		trip := h.roundTrip
		if now > 10*time.Second {
			trip += h.foreign
		}
		for ; len(parcels) > 0 && parcels[0].leaves+trip <= now; parcels = parcels[1:] {
			p, f := parcels[0], parcels[0].flow
			f.inFlight, f.lately, f.total = f.inFlight-p.bytes, f.lately+p.bytes, f.total+p.bytes
			f.roundTrip += (now - p.sent - f.roundTrip) / 8
		}
		for i := range flows {
			if f := &flows[i]; paced && (now+time.Duration(i)*ms)%stepEvery == 0 {
				f.stale = f.lately == 0
				rate, modestRate := f.lately/stepEvery.Seconds(), 0.0
				if f.modest {
					modestRate = rate
				}
				f.step(f.sample, rate, modestRate)
				f.lately = 0
			}
		}
	}
	slices.Sort(queues)
	rates := make([]float64, len(flows))
	for i, f := range flows {
		rates[i] = f.total / (f.until - f.from).Seconds()
	}
	return queues[len(queues)*99/100], rates
}

func (f *flow) send(now time.Duration) float64 {
	if now < f.from || now >= f.until {
		return 0
	}
	if f.backlog += f.demand * tick.Seconds(); f.demand == 0 {
		f.backlog = 1 << 20
	}
	room := min(1<<20-f.inFlight, f.limit*tick.Seconds())
	bytes := max(min(f.backlog, room), 0)
	f.backlog, f.inFlight = f.backlog-bytes, f.inFlight+bytes
	return bytes
}

func sum(rates []float64) (total float64) {
	for _, rate := range rates {
		total += rate
	}
	return total
}

var gigabit = hop{capacity: 125e6, roundTrip: ms}

func TestAFullHopKeepsAShortQueue(t *testing.T) {
	spare := flow{priority: Spare}
	for _, c := range []struct {
		name     string
		hop      hop
		flows    []flow
		maxQueue time.Duration
	}{
		{"two senders", gigabit, []flow{spare, spare}, 6 * ms},
		{"four", gigabit, slices.Repeat([]flow{spare}, 4), 6 * ms},
		{"twenty", gigabit, slices.Repeat([]flow{spare}, 20), 12 * ms},
		{"a quarter of the speed", hop{capacity: 30e6, roundTrip: ms}, []flow{spare, spare}, 10 * ms},
	} {
		t.Run(c.name, func(t *testing.T) {
			unpaced, _ := c.hop.run(false, slices.Clone(c.flows)...)
			queue, rates := c.hop.run(true, slices.Clone(c.flows)...)
			t.Logf("queue p99 %v, or %v unpaced; %.0f%% of the hop", queue, unpaced, 100*sum(rates)/c.hop.capacity)
			if queue > c.maxQueue || queue > unpaced/2 || sum(rates) < 0.85*c.hop.capacity || slices.Min(rates) < slices.Max(rates)/3 {
				t.Errorf("want a queue of at most %v, 85%% of the hop and nobody starved; the rates are %.0f", c.maxQueue, rates)
			}
		})
	}
}

func TestASnapshotGetsAShareAndGivesItBack(t *testing.T) {
	queue, rates := gigabit.run(true, flow{priority: Spare}, flow{priority: Spare}, flow{priority: Spare, from: 20 * time.Second, until: 30 * time.Second})
	t.Logf("queue p99 %v, rates %.0f", queue, rates)
	if queue > 6*ms || rates[0]+rates[1] < 100e6 || rates[2] < 25e6 {
		t.Fail()
	}
}

func TestTheRateReturnsAfterADip(t *testing.T) {
	_, rates := hop{capacity: 125e6, roundTrip: ms, dips: true}.run(true, flow{priority: Spare}, flow{priority: Spare})
	if t.Logf("rates %.0f", rates); sum(rates) < 100e6 {
		t.Fail()
	}
}

func TestTheRateReturnsAfterSeveralDips(t *testing.T) {
	_, rates := hop{capacity: 125e6, roundTrip: ms, stutters: true}.run(true, flow{priority: Spare}, flow{priority: Spare})
	if t.Logf("rates %.0f", rates); sum(rates) < 0.8*105e6 { // of the hop's mean
		t.Fail()
	}
}

func TestSpareGivesWayToSteady(t *testing.T) {
	_, rates := gigabit.run(true, flow{priority: Steady, demand: 60e6}, flow{priority: Spare}, flow{priority: Spare}, flow{priority: Spare})
	if rates[0] < 59e6 || sum(rates) < 100e6 {
		t.Errorf("the rates are %.0f", rates)
	}
}

// Steady traffic by itself fills the hop, and keeps a longer queue than a Spare socket tolerates.
func TestModestTrafficIsNotHeldUpOnAFullHop(t *testing.T) {
	narrow := flow{priority: Spare, demand: 6e6, modest: true}
	queue, rates := gigabit.run(true, narrow, narrow, flow{priority: Spare}, flow{priority: Spare}, flow{priority: Steady})
	if t.Logf("queue p99 %v, rates %.0f", queue, rates); min(rates[0], rates[1]) < 0.999*narrow.demand || max(rates[2], rates[3]) > narrow.demand || queue > 12*ms {
		t.Fail()
	}
}

func TestDelayThatIsNotOursCostsLittle(t *testing.T) {
	for name, h := range map[string]hop{
		"stalls":           {capacity: 1250e6, roundTrip: ms, stall: 10 * ms},
		"a standing queue": {capacity: 1250e6, roundTrip: ms, foreign: 6 * ms},
		"a long way":       {capacity: 1250e6, roundTrip: 8 * ms},
	} {
		if _, rates := h.run(true, flow{priority: Spare, demand: 100e6}); rates[0] < 95e6 {
			t.Errorf("with %s, only %.0f of 100 MB/s were sent", name, rates[0]/1e6)
		}
	}
}

func TestAGovernorRestsOnlyWithoutALimit(t *testing.T) {
	g := newGovernor(Spare)
	for range 20 {
		g.step(sample{inFlight: 1 << 20, roundTrip: 20 * ms, shortest: ms}, 50e6, 0)
	}
	if g.limit > 50e6 {
		t.Fatalf("the limit is %.0f behind a queue", g.limit)
	}
	for steps := 0; g.busy(); steps++ {
		if g.step(sample{stale: true}, 0, 0); steps > 500 {
			t.Fatal("an idle socket is watched for ever")
		}
	}
	if g.limit != unlimited {
		t.Errorf("it rests at a limit of %.0f", g.limit)
	}
}

// With equal shares, the Steady socket would get half of what it needs.
func TestAFloodTakesWhatSteadyTrafficLeaves(t *testing.T) {
	flood := flow{priority: Flood}
	queue, rates := gigabit.run(true, flow{priority: Steady, demand: 70e6}, flood, flood, flood)
	if t.Logf("queue p99 %v, rates %.0f", queue, rates); rates[0] < 69.9e6 || sum(rates) < 0.85*gigabit.capacity || queue > 8*ms {
		t.Fail()
	}
}

func TestSpareGivesWayToAFlood(t *testing.T) {
	spare := flow{priority: Spare}
	if _, rates := gigabit.run(true, flow{priority: Flood, demand: 60e6}, spare, spare, spare); rates[0] < 59e6 {
		t.Errorf("the rates are %.0f", rates)
	}
}
