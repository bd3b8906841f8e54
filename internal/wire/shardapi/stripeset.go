package shardapi

// A StripeSet has a bit for each of a shard's stripes. It is its own encoding.
type StripeSet string

// Has reports whether a stripe is in the set.
func (s StripeSet) Has(number int) bool { return number/8 < len(s) && s[number/8]&(1<<(number%8)) != 0 }
