package report

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Unanswered is the latency of a read that was refused, failed or timed out.
const Unanswered = time.Hour

// Millis is a latency in milliseconds.
type Millis float64

// Infinite stands for the latency of an unanswered read, since JSON has no infinity.
const Infinite Millis = 1e9

func (m Millis) String() string {
	if m >= Infinite {
		return "unanswered"
	}
	return fmt.Sprintf("%.2f ms", float64(m))
}

// Histogram counts latencies, to within 1%. Its zero value is empty.
type Histogram struct{ micros *hdrhistogram.Histogram }

func (h *Histogram) counts() *hdrhistogram.Histogram {
	if h.micros == nil {
		h.micros = hdrhistogram.New(1, Unanswered.Microseconds(), 2)
	}
	return h.micros
}

// Add counts one latency.
func (h *Histogram) Add(latency time.Duration) {
	_ = h.counts().RecordValue(min(max(latency, 0), Unanswered).Microseconds()) // It is in range.
}

// Percentile returns the latency that p percent of the reads did not exceed.
func (h *Histogram) Percentile(p float64) Millis {
	micros := h.counts().ValueAtPercentile(p)
	if micros >= Unanswered.Microseconds() {
		return Infinite
	}
	return Millis(micros) / 1000
}

// shareOver returns the share of the latencies that exceed a limit.
func (h *Histogram) shareOver(limit Millis) float64 {
	var over int64
	for _, bar := range h.counts().Distribution() {
		if Millis(bar.From)/1000 > limit {
			over += bar.Count
		}
	}
	return ratio(over, h.counts().TotalCount())
}

// Latency sums up a histogram.
type Latency struct {
	Count int64  `json:"count"`
	P50   Millis `json:"p50_ms"`
	P99   Millis `json:"p99_ms"`
	P999  Millis `json:"p999_ms"`
}

// Summary returns the usual percentiles.
func (h *Histogram) Summary() Latency {
	return Latency{h.counts().TotalCount(), h.Percentile(50), h.Percentile(99), h.Percentile(99.9)}
}

func (h *Histogram) merge(other *Histogram) { h.counts().Merge(other.counts()) }

// MarshalJSON writes HdrHistogram's compressed form.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	encoded, err := h.counts().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, err
	}
	return json.Marshal(string(encoded))
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (h *Histogram) UnmarshalJSON(text []byte) error {
	var encoded string
	err := json.Unmarshal(text, &encoded)
	if err == nil {
		h.micros, err = hdrhistogram.Decode([]byte(encoded))
	}
	return err
}
