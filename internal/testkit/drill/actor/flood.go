package actor

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/client"
	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
)

const (
	// senderRate is the most requests per second that one goroutine is given to send.
	senderRate = 50_000
	// loopingPods is the number of pods in a namespace that events are about.
	loopingPods = 1000
	// writerShift is where in a stamp's tag the writer's number is, above the namespace's.
	writerShift = 24
)

// A Flood creates and updates keys, as crash-looping pods do events, and watches them
// arrive. With one namespace and a low rate it is a quiet tenant. Set the exported fields only.
type Flood struct {
	Flow     string
	Resource plan.Resource
	Kind     objects.Kind
	// Tenant begins the names of its namespaces. It must not begin another Flood's, nor be "app" or "node".
	Tenant     string
	Root       string // what precedes Tenant in its keys, unless that is the plan's prefix for Resource
	Namespaces int
	Skew       float64       // Zipf's exponent over the namespaces; 0 for equal shares
	TTL        time.Duration // 0 for keys without a TTL lease
	Schedule   Schedule
	PeakRate   float64 // the schedule's highest, which decides the goroutines and the writes in flight

	// Writer is which of Writers processes this is. They share the namespaces, and the first watches for all.
	Writer, Writers int
	UpdateShare     float64 // of the writes, those that change an earlier key
	// Patches makes updates as a crash loop does: a few keys get many of them, and each begins with a get.
	Patches     bool
	Keys        int64 // unless it is 0, every write is an update once there are this many
	MaxInFlight int   // raises the limit above a third of a second's writes

	RetryAtOnce bool // offer another write for each one refused, until the schedule ends
	Purged      bool // someone else deletes the keys, so that is no wrong answer

	*audit
	env      *Env
	pool     *client.Pool
	values   *objects.Maker
	gets     *record.Flow
	leases   *ttlLeases
	seats    *seats // nil unless the plan has them
	steps    stepTimes
	prefixes []string  // by namespace
	shares   []float64 // by namespace, cumulative up to 1
	watcher  *client.Watch
	unwatch  context.CancelFunc
	recent   recentKeys
	seen     seenKeys

	stored, inDoubt atomic.Int64 // creates
	updated         atomic.Int64
	withoutPrev     atomic.Int64 // the last revision whose previous values were found to be compacted
}

// Prepare implements Actor.
func (f *Flood) Prepare(ctx context.Context, env *Env) (err error) {
	f.env, f.audit, f.values = env, newAudit(env, f.Flow), env.maker(env.kind(f.Kind))
	if f.Patches {
		f.gets, f.seen.versions = env.Recorder.Flow(record.EventGets), true
	}
	var total float64
	for i := range f.Namespaces {
		total += math.Pow(float64(i+1), -f.Skew)
		f.shares = append(f.shares, total)
		f.prefixes = append(f.prefixes, fmt.Sprintf("%s%05d/", f.prefix(), i))
	}
	for i := range f.shares {
		f.shares[i] /= total
	}
	if f.pool, err = env.Pool(ctx, f.Resource); err != nil {
		return err
	}
	if f.TTL > 0 {
		if f.leases, err = newTTLLeases(ctx, f.pool, f.TTL); err != nil {
			return err
		}
		if env.Plan.Staggered { // so that the writers do not all need a new lease at once
			f.leases.uses.Store(int64(writesPerLease * f.Writer / max(1, f.Writers)))
		}
		go f.leases.keepFresh(ctx)
	}
	if env.Plan.Seats > 0 {
		f.seats = newSeats(env.Plan.Seats, &f.inFlight)
		if f.Flow == record.Events {
			f.steps = newStepTimes(env.Recorder)
		}
	}
	if f.MaxInFlight = max(f.MaxInFlight, int(f.PeakRate/3), 1000, env.Plan.Seats); f.Writer > 0 {
		return nil
	}
	return f.watch(ctx)
}

// prefix selects all of the flood's keys.
func (f *Flood) prefix() string { return cmp.Or(f.Root, f.env.Plan.Prefix(f.Resource)) + f.Tenant }

// Stored returns the number of creates acknowledged so far.
func (f *Flood) Stored() int64 { return f.stored.Load() }

// Written returns the number of writes acknowledged so far. A schedule's Rate may call it.
func (f *Flood) Written() int64 { return f.stored.Load() + f.updated.Load() }

// Run implements Actor.
func (f *Flood) Run(ctx context.Context) {
	senders := make([]func(), max(1, int(math.Ceil(f.PeakRate/senderRate))))
	if f.seats != nil {
		senders = senders[:1] // there is one queue
	}
	share := f.Schedule
	share.Rate = func(at time.Duration) float64 { return f.Schedule.Rate(at) / float64(len(senders)) }
	for i := range senders {
		senders[i] = func() {
			random, buffer := rand.New(rand.NewPCG(f.env.Plan.Seed, uint64(f.Writer<<16+i))), make([]byte, 0, 256)
			owed := 0 // patches that found no free key and became creates, for which later creates make up
			f.pace(ctx, share, func(due time.Time) {
				key, found := floodKey{}, false
				update := random.Float64() < f.UpdateShare || f.Keys > 0 && f.stored.Load() >= f.Keys
				if update && f.Patches {
					owed++
				}
				if update || owed > 0 {
					key, found = f.recent.take(random, f.Patches, due, f.TTL)
				}
				if found {
					owed = max(0, owed-1)
				} else {
					key.namespace, _ = slices.BinarySearch(f.shares, random.Float64())
				}
				// A millisecond's requests take one connection. Dealt out singly, each would cost a system call.
				f.begin(ctx, buffer, key, due, int(due.UnixMilli())+i)
			})
		}
	}
	Together(senders...)
}

// pace calls send for each write as it falls due or, if there are seats, as it gets one.
func (f *Flood) pace(ctx context.Context, s Schedule, send func(due time.Time)) {
	if f.seats == nil {
		f.env.Pace(ctx, s, f.flow, send)
		return
	}
	f.seats.pace(ctx, f.env, s, f.flow, func(due time.Time) {
		f.steps.end(record.SeatStep, due)
		send(due)
	})
}

// begin creates a key or, if it has a revision, updates it, unless too many writes
// are in flight: apiservers too have a limit. It builds the key in the buffer.
func (f *Flood) begin(ctx context.Context, buffer []byte, key floodKey, due time.Time, turn int) {
	if f.inFlight.Load() >= int64(f.MaxInFlight) {
		if f.Patches && key.revision != 0 {
			f.recent.put(key)
		} else {
			f.recent.drop(key)
		}
		f.flow.Finish(due, record.Unsent, "too many writes were in flight")
		return
	}
	f.inFlight.Add(1)
	if f.Patches && key.revision != 0 {
		f.patch(ctx, key, due, turn)
	} else {
		f.write(ctx, buffer, key, due, turn)
	}
}

// write finds a TTL lease for a write, and sends it.
func (f *Flood) write(ctx context.Context, buffer []byte, before floodKey, due time.Time, turn int) {
	switch {
	case f.leases == nil:
		f.send(ctx, buffer, before, 0, due, turn)
	case f.env.Plan.WaitForGrants:
		asked := f.steps.begin()
		f.leases.await(ctx, func(lease int64) {
			f.steps.end(record.GrantStep, asked)
			f.send(ctx, nil, before, lease, due, turn) // the buffer may be in other use by now
		})
	default:
		f.send(ctx, buffer, before, f.leases.next(ctx), due, turn)
	}
}

func (f *Flood) send(ctx context.Context, buffer []byte, before floodKey, lease int64, due time.Time, turn int) {
	w := client.Write{Values: f.values, Lease: lease, Stamp: f.stamp(before.namespace, due), Turn: turn, Expected: before.revision, Read: before.revision != 0}
	key := before.numbered(w.Stamp.Sequence)
	w.Stamp.Tag |= uint32(f.Writer) << writerShift
	w.Stamp.Object = uint64(f.Writer)<<56 + key.number + 1
	w.Key = f.appendName(buffer[:0], key)
	sequence, sent := w.Stamp.Sequence, f.steps.begin()
	f.pool.Write(&w, plan.WriteTimeout+f.env.slack, func(a client.Answer) {
		f.steps.end(record.WriteStep, sent)
		f.answered(sequence, a)
		if a.Outcome == record.Stored && !a.Succeeded {
			if key.revision == 0 || a.Found != nil || !f.mayHaveGone(key) {
				f.recorder.Wrong("%s: write %d failed its comparison with revision %d, though nothing else had changed its key", f.Flow, sequence, key.revision)
			}
			a.Outcome, a.Why = record.Unknown, "the comparison failed"
		}
		switch {
		case key.revision == 0 && a.Succeeded:
			f.stored.Add(1)
		case key.revision == 0 && a.Outcome == record.Unknown:
			f.inDoubt.Add(1)
		case a.Succeeded:
			f.updated.Add(1)
		}
		if a.Succeeded && (f.UpdateShare > 0 || f.Keys > 0) {
			f.recent.put(floodKey{key.namespace, key.number, sequence, a.Revision, lease, due.UnixNano(), key.rank})
		} else if a.Outcome != record.Refused {
			f.recent.drop(key)
		}
		f.finish(ctx, key, a, due, turn)
	})
}

// finish records how a write ended. If it was refused, the key is tried again or given back.
func (f *Flood) finish(ctx context.Context, key floodKey, a client.Answer, due time.Time, turn int) {
	f.flow.Finish(due, a.Outcome, a.Why)
	if a.Outcome == record.Refused && f.RetryAtOnce && time.Since(f.env.Start) < f.Schedule.To {
		f.flow.Offer(1, 0)
		f.begin(ctx, nil, key, time.Now(), turn)
	} else if a.Outcome == record.Refused && key.revision != 0 {
		f.recent.put(key)
	}
	f.inFlight.Add(-1)
	if f.seats != nil {
		f.seats.vacated()
	}
}

func (f *Flood) appendName(b []byte, key floodKey) []byte {
	return appendEventName(f.appendOwnPrefix(b, key.namespace), key.number)
}

// appendOwnPrefix appends what selects this writer's keys in a namespace.
func (f *Flood) appendOwnPrefix(b []byte, namespace int) []byte {
	const letters = 26 // the first writer's pods are named web, and the next ones' xeb, yeb and so on
	return append(append(b, f.prefixes[namespace]...), 'a'+byte(('w'-'a'+f.Writer)%letters), 'e'+byte(f.Writer/letters), 'b', '-')
}

// appendEventName appends <pod>.<hex>, with a pod that is as good as random.
func appendEventName(b []byte, sequence uint64) []byte {
	const scatter = 0x9e3779b97f4a7c15
	var raw [16]byte
	binary.BigEndian.PutUint64(raw[:], (sequence*scatter>>32%loopingPods+1)*scatter)
	binary.BigEndian.PutUint64(raw[8:], sequence)
	b = hex.AppendEncode(b, raw[:5])
	b = hex.AppendEncode(append(b, '-'), raw[5:8])
	return hex.AppendEncode(append(b, '.'), raw[8:])
}
