package record

import (
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const longestLatency = time.Hour

// A Histogram is a distribution of latencies, exact to 1%, rounded up. It is
// held in HdrHistogram's compressed form, in microseconds, so that an hour of
// them fits in memory. The zero value is empty.
type Histogram struct{ encoded string }

func newCounts() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, longestLatency.Microseconds(), 2)
}

func observe(h *hdrhistogram.Histogram, latency time.Duration, times int64) {
	_ = h.RecordValues(min(max(0, latency), longestLatency).Microseconds(), times) // fails only out of range
}

func freeze(h *hdrhistogram.Histogram) Histogram {
	if h.TotalCount() == 0 {
		return Histogram{}
	}
	encoded, err := h.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		panic(fmt.Sprint("encode a histogram: ", err))
	}
	return Histogram{string(encoded)}
}

func thaw(histograms ...Histogram) *hdrhistogram.Histogram {
	total := newCounts()
	for _, h := range histograms {
		if h.encoded == "" {
			continue
		}
		decoded, err := hdrhistogram.Decode([]byte(h.encoded))
		if err != nil {
			panic(fmt.Sprint("decode a histogram that was checked: ", err))
		}
		total.Merge(decoded)
	}
	return total
}

func mergeHistograms(histograms []Histogram) Histogram { return freeze(thaw(histograms...)) }

// Percentile returns the latency that p percent of the requests did not exceed, or 0 if there were none.
func (h Histogram) Percentile(p float64) time.Duration {
	return time.Duration(thaw(h).ValueAtPercentile(p)) * time.Microsecond
}

// MarshalText returns the compressed form, which is base64.
func (h Histogram) MarshalText() ([]byte, error) { return []byte(h.encoded), nil }

// UnmarshalText accepts what MarshalText returned.
func (h *Histogram) UnmarshalText(text []byte) error {
	if _, err := hdrhistogram.Decode(text); err != nil {
		return fmt.Errorf("decode a histogram: %w", err)
	}
	h.encoded = string(text)
	return nil
}
