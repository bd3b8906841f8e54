package gate

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
)

var policy = Policy{Level: admission.Bulk, Backlog: 1024, LeastSeats: 8, Allowance: 6 * time.Millisecond, LeaseAllowance: 4 * time.Millisecond}

const round = 100 * time.Millisecond

// A plane models flooded apiservers. Requests beyond those that keep them busy wait, and so does every Lease.
type plane struct {
	capacity float64       // Events a second
	store    time.Duration // what a request takes when none waits
	moods    float64       // how much that varies among rounds
	leases   float64       // a second, at each gateway

	dice   *rand.Rand
	now    time.Duration
	limits []*limit
}

// play returns each gateway's part of the capacity, and the mean wait.
func (p *plane) play(d time.Duration) (parts []float64, wait time.Duration) {
	parts = make([]float64, len(p.limits))
	rounds := d / round
	for range rounds {
		var seats float64
		for _, l := range p.limits {
			l.used = l.open(p.now + round/2)
			seats += float64(l.used)
		}
		store := p.store.Seconds() * math.Exp(p.moods*p.dice.NormFloat64())
		waited := max(seats/p.capacity-store, 0)
		sample := func(g *gauge, perSecond float64, calm bool) {
			for range int(min(perSecond*round.Seconds(), 200) + p.dice.Float64()) {
				g.add(time.Duration((store*(0.7+0.3*p.dice.ExpFloat64())+waited*2*p.dice.Float64())*float64(time.Second)), calm)
			}
		}
		p.now, wait = p.now+round, wait+time.Duration(waited*float64(time.Second))/rounds
		for i, l := range p.limits {
			rate := float64(l.used) / (store + waited)
			sample(&l.own, rate, l.used == l.least)
			sample(&l.leases, p.leases, l.used == l.least)
			parts[i] += rate / p.capacity / float64(rounds)
			l.adjust(p.now)
		}
	}
	return parts, wait
}

func (p *plane) addGateway() { p.limits = append(p.limits, new(newLimit(policy))) }

func forSeeds(p plane, test func(p *plane)) {
	for seed := range uint64(5) {
		p.dice, p.now, p.limits = rand.New(rand.NewPCG(seed, 0)), 0, nil
		p.addGateway()
		test(new(p))
	}
}

func TestSeatsFitAnyControlPlane(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		plane
		part float64
		wait time.Duration
	}{
		"a small apiserver":   {plane{capacity: 1000, store: 4 * ms, leases: 100}, 0.9, 12 * ms}, // of which the least seats cause 4
		"thirty large ones":   {plane{capacity: 150_000, store: 4 * ms, leases: 2000}, 0.9, 8 * ms},
		"a slow store":        {plane{capacity: 5000, store: 80 * ms, leases: 500}, 0.8, 25 * ms},
		"a store with moods":  {plane{capacity: 5000, store: 15 * ms, moods: 0.5, leases: 500}, 0.7, 15 * ms},
		"no Leases to go by":  {plane{capacity: 5000, store: 4 * ms}, 0.9, 30 * ms},
		"only a few to go by": {plane{capacity: 5000, store: 4 * ms, leases: 5}, 0.9, 20 * ms},
	} {
		forSeeds(c.plane, func(p *plane) {
			p.play(10 * time.Second)
			if parts, wait := p.play(time.Minute); parts[0] < c.part || wait > c.wait {
				t.Errorf("%s: %.2f of the capacity was used, with a wait of %v", name, parts[0], wait)
			}
		})
	}
}

func TestSeatsFollowTheApiserversDownAndUp(t *testing.T) {
	forSeeds(plane{capacity: 20_000, store: 4 * time.Millisecond, leases: 500}, func(p *plane) {
		for _, p.capacity = range []float64{20_000, 4000, 20_000} {
			p.play(2 * time.Second)
			if parts, wait := p.play(5 * time.Second); parts[0] < 0.9 || wait > 8*time.Millisecond {
				t.Errorf("%.2f of %v was used, with a wait of %v", parts[0], p.capacity, wait)
			}
		}
	})
}

func TestAStallOfTheStoreIsSoonForgotten(t *testing.T) {
	forSeeds(plane{capacity: 5000, store: 4 * time.Millisecond, leases: 500}, func(p *plane) {
		for _, p.store = range []time.Duration{p.store, 500 * time.Millisecond, p.store} {
			p.play(5 * time.Second)
		}
		if parts, wait := p.play(5 * time.Second); parts[0] < 0.9 || wait > 12*time.Millisecond {
			t.Errorf("%.2f of the capacity was used, with a wait of %v", parts[0], wait)
		}
	})
}

func TestGatewaysShareAnApiserver(t *testing.T) {
	forSeeds(plane{capacity: 20_000, store: 4 * time.Millisecond, leases: 500}, func(p *plane) {
		for range 2 {
			p.play(20 * time.Second)
			p.addGateway()
		}
		p.play(30 * time.Second)
		if parts, wait := p.play(time.Minute); min(parts[0], parts[1], parts[2]) < 0.2 || wait > 8*time.Millisecond {
			t.Errorf("they got %.2f, with a wait of %v", parts, wait)
		}
	})
}
