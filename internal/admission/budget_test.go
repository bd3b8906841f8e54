package admission

import (
	"math/rand/v2"
	"testing"
)

func TestBudgetRefusesTheLargestAndClears(t *testing.T) {
	const budget, size, quietHolds = 1 << 30, 4000, 40_000
	for _, tenants := range []int{1, 100, 10_000} {
		held := make([]int64, tenants)
		used := int64(quietHolds)
		random := rand.New(rand.NewPCG(1, 1))
		for range 2 * budget / size {
			i := random.IntN(tenants)
			if _, refuse := OverBudget(used, budget, held[i], tenants+1); !refuse {
				held[i] += size
				used += size
			}
		}
		if used < budget*79/100 || used > budget*95/100 {
			t.Errorf("%d tenants filled %d%% of the budget", tenants, 100*used/budget)
		}
		if _, refuse := OverBudget(used, budget, quietHolds, tenants+1); refuse {
			t.Errorf("a quiet tenant is refused beside %d large ones", tenants)
		}
		if _, refuse := OverBudget(used*8/10, budget, held[0]*8/10, tenants+1); refuse {
			t.Errorf("one of %d large tenants is still refused after a fifth was freed", tenants)
		}
	}
	if retryAfter, refuse := OverBudget(budget, budget, 0, 10); !refuse || retryAfter <= 0 {
		t.Errorf("a full shard: refuse %v, retry after %v", refuse, retryAfter)
	}
}
