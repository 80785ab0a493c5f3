package token

import (
	"regexp"
	"strconv"
	"strings"
	"testing"
)

func FuzzWordsAreReadAsStrconvReadsThem(f *testing.F) {
	for _, text := range []string{
		"", "7", "12345678", "123456789.1", "18446744073709551615", "18446744073709551616", "99999999999999999999", "00000000000000000000000012,",
		"ffffffffffffffff", "1ffffffffffffffff", "0FFffFFffFFffFFff.", "aB-_9zZ@[`{/:", "1\xb1\xe1\x11", "gG",
	} {
		f.Add(text, uint8(0))
		f.Add(text, uint8(9))
	}
	decimal, hexadecimal, sextet := regexp.MustCompile(`^[0-9]*`), regexp.MustCompile(`^[0-9a-fA-F]*`), regexp.MustCompile(`^[-\w]*`)
	f.Fuzz(func(t *testing.T, text string, before uint8) {
		check := func(form *regexp.Regexp, base int, read func(*scanner) uint64) {
			s := scanner{text: []byte(strings.Repeat("1", int(before)) + text), at: int(before)}
			got, spelled := read(&s), form.FindString(text)
			want, err := strconv.ParseUint(spelled, base, 64)
			wrongNumber := s.failed != (err != nil) || (err == nil && got != want)
			if s.at != int(before)+len(spelled) || (form != sextet && wrongNumber) {
				t.Errorf("%v in %q: %d up to %d, failed: %t", form, text, got, s.at-int(before), s.failed)
			}
		}
		check(decimal, 10, (*scanner).decimal)
		check(hexadecimal, 16, (*scanner).hexadecimal)
		check(sextet, 10, func(s *scanner) uint64 { s.skipSextets(); return 0 })
	})
}
