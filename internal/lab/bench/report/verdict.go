package report

import "fmt"

// Verdict tells a run that failed from one that the machine did not carry.
type Verdict string

// The verdicts.
const (
	Passed Verdict = "passed"
	// Late is a run whose only failures are the bench's own: it sent its calls or began a fault too late.
	// Every answer was judged and found right, but the figures are not those of the workload.
	Late Verdict = "late"
	// Failed is a run with a violation or any other failure, whether or not it was also late.
	Failed Verdict = "failed"
)

// fail records a failure that the cache or the store may have caused.
func (res *Result) fail(format string, args ...any) {
	res.Failures = append(res.Failures, fmt.Sprintf(format, args...))
	res.Verdict = Failed
}

// fallBehind records that the bench did not keep to its own schedule.
func (res *Result) fallBehind(format string, args ...any) {
	res.Failures = append(res.Failures, fmt.Sprintf(format, args...))
	if res.Verdict == Passed {
		res.Verdict = Late
	}
}

// conclude counts the violations, once all have been found.
func (res *Result) conclude() {
	res.Violations = res.Findings.Total()
	if res.Violations > 0 {
		res.Verdict = Failed
	}
	res.Pass = res.Verdict == Passed
}
