package web

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/model/token"
)

// Only the response that reports a loss takes it out of the caller's token, and a proxy may put its own page in the place of a server's
// error. The caller then comes back with the same loss. To leave that unreported would hide it from one that has never been told, so it is
// reported again, with a status that gets through.

const maxReports, reportMemory = 1 << 14, token.ReportLife

// reports is the process's, as piles is.
var reports = reportSet{sent: map[[sha256.Size]byte]time.Time{}}

// reportSet has the time at which each loss was first answered with a server's error.
type reportSet struct {
	mu   sync.Mutex
	sent map[[sha256.Size]byte]time.Time
}

// repeats notes a report, and says whether it had been made before its request began.
func (rs *reportSet) repeats(r *http.Request, began time.Time, lost []string) bool {
	// Any other cookie may change from one request to the next. To take two callers for one only changes a status.
	var browser string
	if cookie, err := r.Cookie(browserCookie); err == nil {
		browser = cookie.Value
	}
	key := sha256.Sum256(fmt.Append(nil, browser, lost))
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if sent, known := rs.sent[key]; known && time.Since(sent) < reportMemory {
		return !began.Before(sent)
	}
	for other := range rs.sent {
		if len(rs.sent) < maxReports {
			break
		}
		delete(rs.sent, other) // That costs its caller one more error page.
	}
	rs.sent[key] = time.Now()
	return false
}

// statusFor returns the status to send in place of the handler's.
func (w *tokenWriter) statusFor(status int) int {
	if status >= http.StatusInternalServerError && len(w.lost) > 0 && reports.repeats(w.request, w.began, w.lost) {
		return http.StatusConflict
	}
	return status
}
