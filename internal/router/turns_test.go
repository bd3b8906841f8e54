package router

import (
	"fmt"
	"testing"
	"testing/synctest"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
)

func TestAHungStripesGetsLeaveOthersTheirTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var keys [2][]byte
		for i := 0; keys[0] == nil || keys[1] == nil; i++ {
			key := fmt.Append(nil, "/registry/pods/", i)
			keys[topology.StripeOf(key, len(keys))] = key
		}
		turns := newGetTurns(maxGets, len(keys))
		takeTurn := func(key []byte) error {
			_, err := turns.of(key).Enter(t.Context(), admission.Ticket{Level: admission.Normal, Cost: admission.Cost(0)}, 1)
			return err
		}
		for taken := 0; takeTurn(keys[0]) == nil; taken++ {
			if taken > maxGets {
				t.Fatal("a stripe's turns have no bound")
			}
		}
		for _, key := range [][]byte{keys[1], nil} {
			if err := takeTurn(key); err != nil {
				t.Errorf("a read of %q got no turn: %v", key, err)
			}
		}
	})
}
