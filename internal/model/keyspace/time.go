package keyspace

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// PostgreSQL stores a date as days since 2000, and a timestamp as microseconds. The extremes of
// each number stand for the infinities, and finite values lie between these days.
const (
	year2000         = 946_684_800
	secondsPerDay    = 86_400
	microsPerSecond  = 1_000_000
	firstDay         = -2_451_545    // 4714-11-24 BC
	lastTimestampDay = 106_751_982   // 294276-12-31
	lastDay          = 2_145_031_948 // 5874897-12-31
)

// timePattern takes ISO 8601 and PostgreSQL's output.
var timePattern = regexp.MustCompile(`^(\d{4,7})-(\d\d)-(\d\d)` +
	`(?:[T ](\d\d):(\d\d)(?::(\d\d)(?:\.(\d{1,6})0*)?)?(Z|([-+]\d\d):?(\d\d)?)?)?( BC)?$`)

func (k KeyType) isTime() bool   { return k == Date || k.hasClock() }
func (k KeyType) hasClock() bool { return k == Timestamp || k == TimestampTZ }

func (k KeyType) infinity() int64 {
	if k == Date {
		return math.MaxInt32
	}
	return math.MaxInt64
}

// SpellTime spells a date or timestamp, given the number that PostgreSQL stores for it.
func (k KeyType) SpellTime(stored int64) string {
	switch {
	case stored == k.infinity():
		return "infinity"
	case stored == -k.infinity()-1:
		return "-infinity"
	case k == Date:
		return k.FormatTime(time.Unix(year2000+stored*secondsPerDay, 0).UTC())
	}
	return k.FormatTime(time.Unix(year2000+stored/microsPerSecond, stored%microsPerSecond*1000).UTC())
}

// FormatTime spells a date or timestamp as a row's JSON does. Only a TimestampTZ heeds the zone.
func (k KeyType) FormatTime(t time.Time) string {
	layout := "-01-02"
	switch k {
	case Timestamp:
		layout += "T15:04:05.999999"
	case TimestampTZ:
		t, layout = t.UTC(), layout+"T15:04:05.999999Z"
	default:
	}
	if year := t.Year(); year < 1 {
		return fmt.Sprintf("%04d%s BC", 1-year, t.Format(layout))
	}
	return fmt.Sprintf("%04d%s", t.Year(), t.Format(layout))
}

// parseTime returns the number that PostgreSQL stores for a date or timestamp.
func (k KeyType) parseTime(value string) (int64, error) {
	switch value {
	case "infinity":
		return k.infinity(), nil
	case "-infinity":
		return -k.infinity() - 1, nil
	}
	invalid := func() (int64, error) {
		return 0, fmt.Errorf("%q is not a value of type %s, such as %s", value, k, k.FormatTime(time.Date(2024, 2, 29, 10, 0, 0, 0, time.UTC)))
	}
	m := timePattern.FindStringSubmatch(value)
	if m == nil {
		return invalid()
	}
	number := func(digits string) int {
		n, _ := strconv.Atoi(digits) // an absent part is zero
		return n
	}
	year, month, hour, minute, second := number(m[1]), time.Month(number(m[2])), number(m[4]), number(m[5]), number(m[6])
	micros, zoned, offset := number((m[7] + "000000")[:6]), m[8] != "", 3600*number(m[9])
	if strings.HasPrefix(m[9], "-") {
		offset -= 60 * number(m[10])
	} else {
		offset += 60 * number(m[10])
	}
	if year == 0 || hour > 23 || minute > 59 || second > 59 ||
		k == TimestampTZ && !zoned || k != TimestampTZ && offset != 0 || k == Date && hour+minute+second+micros != 0 {
		return invalid()
	}
	if m[11] != "" {
		year = 1 - year
	}
	t := time.Date(year, month, number(m[3]), hour, minute, second, 0, time.UTC)
	seconds, last := t.Unix()-year2000-int64(offset), int64(lastTimestampDay)
	if k == Date {
		last = lastDay
	}
	switch {
	case t.Month() != month, seconds < firstDay*secondsPerDay, seconds >= (last+1)*secondsPerDay:
		return invalid()
	case k == Date:
		return seconds / secondsPerDay, nil
	}
	return seconds*microsPerSecond + int64(micros), nil
}
