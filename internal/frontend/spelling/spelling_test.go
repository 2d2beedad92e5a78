package spelling

import (
	"strings"
	"testing"
)

func TestWarningsNameTheCause(t *testing.T) {
	digits := strings.Repeat("ab", 32)
	for topic, expected := range map[string]string{
		" workers": "whitespace", "workers\u3000": "whitespace", "\ufeffworkers": "byte order mark", "work\u200bers": "zero-width", //nolint:gocritic // the whitespace is the input under test
		"a\u00a0b": "no-break space", "cafe\u0301": "NFC", "SHA256:" + digits: "lower case", digits: "read as a name",
	} {
		if warnings := ListWarnings(topic); len(warnings) != 1 || !strings.Contains(warnings[0], expected) {
			t.Errorf("topic=%+q: warnings=%q, expected one with %q", topic, warnings, expected)
		}
	}
	for _, topic := range []string{"caf\u00e9", "two words", "a,b", "sha256:" + digits, "\U0001f469\u200d\U0001f4bb"} {
		if warnings := ListWarnings(topic, []string{"gpu"}); len(warnings) > 0 {
			t.Errorf("topic=%+q: warnings=%q, expected none", topic, warnings)
		}
	}
	if warnings := ListWarnings("workers", []string{"gpu,cpu"}, []string{"gpu "}); len(warnings) != 2 {
		t.Errorf("warnings=%q, expected one for each tag", warnings)
	}
}
