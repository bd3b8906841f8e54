package apicall

import "time"

// ShortestWatch is how long the gateway leaves a watch open before it ends it by choice. An informer lists again after one that ends within a second, with no event.
const ShortestWatch = 1500 * time.Millisecond
