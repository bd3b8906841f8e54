package topology

import "time"

// A ClassPolicy is what a class means.
type ClassPolicy struct {
	// WriteDelay is how long a leader lets writes take under overload. What would take longer waits in the routers.
	WriteDelay time.Duration
	// WaitsForFollower holds a leader to the speed of a slow follower that a failover would need.
	// Other shards' writes matter more than a quick failover, so one bad disk must not slow them.
	WaitsForFollower bool
}

var classPolicies = map[Class]*ClassPolicy{
	Critical: {WriteDelay: 3 * time.Millisecond},
	Normal:   {WriteDelay: 15 * time.Millisecond},
	Bulk:     {WriteDelay: 15 * time.Millisecond, WaitsForFollower: true},
}

// Policy returns what the class means. It must not be changed.
func (c Class) Policy() *ClassPolicy { return classPolicies[c] }
