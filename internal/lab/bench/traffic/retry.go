package traffic

import (
	"context"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/bench/report"
)

// repeats reports whether a caller would send a read again. It does so only while the answer could still count.
func (w *worker) repeats(err error, tries int, due time.Duration) bool {
	return tries < w.g.Workload.Reads.Retries && freshet.Retryable(err) && w.g.Now()-due < w.g.Workload.Timeout()
}

// repeat sends a refused read again at once, as often as the workload allows. It returns the last outcome, and when that try began.
func (w *worker) repeat(r Reader, name string, due, start time.Duration, row freshet.Row, err error) (time.Duration, freshet.Row, error) {
	for tries := 0; w.repeats(err, tries, due); tries++ {
		start = w.g.Now()
		ctx, cancel := context.WithTimeout(context.Background(), due+w.g.Workload.Timeout()-start)
		if w.class == report.Strict {
			row, err = r.GetStrict(ctx, name)
		} else {
			row, err = r.Get(ctx, name)
		}
		cancel()
	}
	return start, row, err
}

// answerAgain is answered for a read that is to be repeated.
func (w *worker) answerAgain(i int, refusal error) {
	start, row, err := w.repeat(w.reader(), w.names[i], w.due, w.started, nil, refusal)
	w.outcomes[i] = w.judge(w.keys[i], w.due, start, row, err)
	w.unanswered.Add(-1)
}
