package controller_test

import "testing"

func TestHealingGivesNothingToAMachineThatIsTooOld(t *testing.T) {
	for i := range 5 {
		w := healingWorld(t, 1, 5)
		planned, late, other := w.placement(), w.machines[i], w.machines[(i+1)%5]
		late.kill()
		w.run(healed)
		late.tooOld = true
		late.start(false)
		w.run(3 * healAfter)
		other.kill()
		w.run(2 * healed)
		if given := w.file().ProcessesAt(late.name); len(given) > 0 {
			t.Fatalf("%s has been given %s", late.name, given[0].ID)
		}
		w.expectWhole()

		late.tooOld = false
		other.start(false)
		w.run(12 * healAfter)
		w.expectPlacement(planned)
	}
}
