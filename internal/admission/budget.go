package admission

import "time"

const budgetRetryHint = 10 * time.Second

// OverBudget says whether to refuse a write that would grow a shard, given the
// bytes that the writer's tenant holds and the number of tenants. Do not ask it
// about deletes or the compaction key, which are how space is freed.
//
// From 80% of the budget, the most that a tenant may hold falls with the free
// space, so the largest are refused first. The last tenth is kept for tenants
// that hold less than the mean. It has no memory: a refusal ends when space frees.
func OverBudget(usedBytes, budgetBytes, tenantBytes int64, tenants int) (retryAfter time.Duration, refuse bool) {
	used, budget := float64(usedBytes), float64(budgetBytes)
	if used < 0.8*budget {
		return 0, false
	}
	mean := used / float64(max(tenants, 1))
	limit := max(8*(0.9*budget-used), mean*(budget-used)/(0.1*budget))
	if float64(tenantBytes) < limit {
		return 0, false
	}
	return jitter(budgetRetryHint), true
}
