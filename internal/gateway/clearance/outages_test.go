package clearance

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

func TestRenewalsGoOnBesideAnAPIServerThatTheGatewayWasNotToldOf(t *testing.T) {
	renewsBeside := func(host string) (renews bool) {
		synctest.Test(t, func(t *testing.T) {
			w := silenceAll(t, func(*modelStore) {})
			w.stranger.name = host
			w.become(w.stranger, well)
			if w.idle(renewalTime - time.Minute); !w.clearance.InForce(UpdateLease) {
				t.Errorf("beside %s, renewals have stopped early", host)
			}
			w.idle(2 * time.Minute)
			renews = w.clearance.InForce(UpdateLease)
		})
		return renews
	}
	if !renewsBeside(reservedHost) {
		t.Error("renewals have stopped beside a reserved apiserver")
	}
	var stopped error
	if !renewsBeside("misspelt") {
		stopped = errors.New("they have stopped, though no setting has changed")
	}
	knownbug.Shows(t, "renewals stop after 10 minutes in which only an unknown apiserver runs", stopped)
}

// To the gateway this is the same as the death of all apiservers: see journal/when-findings-end.md.
func TestWritesEndBesideAnAPIServerThatMovesItsLeasesBeyondACut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := silenceAll(t, func(*modelStore) {})
		w.setFlaw(w.apiservers[0], movesAway, 1)
		w.become(w.apiservers[0], cutOff)
		var lost error
		if w.idle(settingTime); w.clearance.InForce(CreateEvent) || w.clearance.InForce(UpdateLease) {
			lost = errors.New("writes are cleared")
		}
		knownbug.Shows(t, "a gateway writes to the old store beside an apiserver that it cannot reach, and that keeps its Leases elsewhere", lost)
	})
}

func TestAGatewayThatRestartsWithNoAPIServerGoesOnRenewing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := silenceAll(t, func(*modelStore) {})
		if w.idle(time.Minute); !w.clearance.InForce(UpdateLease) {
			t.Error("renewals have stopped with no restart")
		}
		w.startGateway()
		var stopped error
		if w.idle(settingTime); !w.clearance.InForce(UpdateLease) {
			stopped = errors.New("no renewal is cleared")
		}
		w.become(w.apiservers[0], well)
		if w.idle(settingTime); !w.clearance.InForce(UpdateLease) {
			t.Error("no renewal is cleared once an apiserver is back")
		}
		knownbug.Shows(t, "a gateway that starts while no apiserver answers renews nothing", stopped)
	})
}
