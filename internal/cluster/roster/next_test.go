package roster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
)

// places has a machine for each letter.
func places(machines string) (all []Place) {
	for _, name := range machines {
		all = append(all, Place{string(name), string(name) + ":1"})
	}
	return all
}

func founded(machines string) Report {
	r := Report{Leader: 1, Settled: true}
	for i, place := range places(machines) {
		r.Roster = r.With(Member{uint64(i + 1), place, Voter})
	}
	return r
}

// take carries out the next step, and reports whether it was an order.
func take(t *testing.T, r *Report, wanted, down, behind string) (Step, bool) {
	t.Helper()
	r.Health = map[uint64]Health{}
	for _, m := range r.Members {
		if strings.Contains(behind, m.Machine) {
			r.Health[m.ID] = Behind
		} else if !strings.Contains(down, m.Machine) {
			r.Health[m.ID] = Well
		}
	}
	step := Next(places(wanted), *r)
	if step.Action == Done || step.Action == Wait || step.Action == Blocked || step.Action == Crowded {
		return step, false
	}
	var err error
	if r.Roster, err = r.After(step); err != nil {
		t.Fatalf("%+v: %v", step, err)
	}
	if _, err := r.After(step); step.Action == HandOver {
		r.Leader = step.Member.ID
	} else if !errors.Is(err, ErrStale) {
		t.Fatalf("%+v again: %v", step, err)
	}
	return step, true
}

func TestNext(t *testing.T) {
	for _, c := range []struct{ from, to, down, behind, want string }{
		{"abc", "abc", "c", "", "done "},
		{"abc", "axc", "", "", "add x,promote x,demote b,remove b,done "},
		{"a", "x", "", "", "add x,promote x,hand-over x,demote a,remove a,done "},
		{"abc", "abcxy", "", "", "add x,promote x,add y,promote y,done "},
		{"abcde", "abc", "e", "", "demote e,remove e,demote d,remove d,done "},
		{"abc", "acy", "", "", "add y,promote y,demote c,remove c,add c,promote c,demote b,remove b,done "},
		{"abc", "axy", "c", "", "add y,promote y,demote c,remove c,add x,promote x,demote b,remove b,done "},
		{"abc", "axy", "", "c", "add x,promote x,demote c,remove c,add y,promote y,demote b,remove b,done "},
		{"abcde", "abcxe", "de", "", "add x,promote x,demote d,remove d,done "},
		{"abc", "bac", "", "", "crowded a"},
		{"abc", "axc", "x", "", "add x,wait x"},
		{"abc", "axc", "c", "", "blocked c"},
		{"abc", "axc", "", "c", "blocked c"},
		{"abcde", "abc", "b", "", "blocked b"},
	} {
		var steps []string
		for r, more := founded(c.from), true; more; {
			var step Step
			step, more = take(t, &r, c.to, c.down, c.behind)
			steps = append(steps, fmt.Sprint(step.Action, " ", step.Member.Machine))
		}
		if got := strings.Join(steps, ","); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func TestIDsAreNeverReusedThoughWhatIsWantedKeepsChanging(t *testing.T) {
	dice, r := rand.New(rand.NewPCG(1, 1)), founded("abc")
	for range 2000 {
		machines := []byte("abcdefghijkl")
		dice.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
		wanted := string(machines[:1+2*dice.IntN(4)])
		fewest, patient := min(len(wanted), len(r.In(Voter))), dice.IntN(2) == 0
		for steps := 0; patient || dice.IntN(4) > 0; steps++ {
			highest := r.Highest
			step, more := take(t, &r, wanted, "", "")
			bits := map[uint64]bool{}
			for _, m := range r.Members {
				bits[Bit(m.ID)] = true
			}
			if steps > 50 || step.Action == Add && step.Member.ID <= highest || len(r.In(Voter)) < fewest || len(bits) < len(r.Members) || r.Member(r.Leader).Role != Voter {
				t.Fatalf("toward %s, step %d is %+v, and leaves %+v", wanted, steps, step, r)
			}
			if !more {
				break
			}
		}
		if parsed, err := Parse(r.Append(nil)); err != nil || !reflect.DeepEqual(parsed, r.Roster) {
			t.Fatalf("%+v is read back as %+v, %v", r.Roster, parsed, err)
		}
	}
}
