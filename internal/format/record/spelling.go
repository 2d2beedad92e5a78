package record

import (
	"fmt"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// invisibleCharacters come along when text is copied: the soft hyphen, the zero-width space, the
// directional marks and the word joiner. The zero-width joiners are absent, because scripts and emoji need them.
const invisibleCharacters = "\u00ad\u200b\u200e\u200f\u202a\u202b\u202c\u202d\u202e\u2060\u2066\u2067\u2068\u2069"

// CheckSpelling returns an error if text looks like another text, but has other bytes. Names are
// compared byte for byte, so such a text is valid, but is rarely what its author meant. field names it in the error.
func CheckSpelling(field, text string) error {
	var cause string
	switch {
	case strings.Contains(text, "\ufeff"):
		cause = "contains a byte order mark"
	case strings.TrimSpace(text) != text:
		cause = "has leading or trailing whitespace"
	case strings.ContainsAny(text, invisibleCharacters):
		cause = "contains an invisible, zero-width character"
	case strings.Contains(text, "\u00a0"):
		cause = "contains a no-break space"
	case !norm.NFC.IsNormalString(text):
		cause = "is not in Unicode normalization form NFC"
	default:
		return nil
	}
	return fmt.Errorf("%s %+.80q %s, so it differs from the %[1]s that looks the same", field, text, cause)
}
