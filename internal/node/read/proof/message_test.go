package proof

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/protocol/sampling"
)

// A line break in an error would let a rejected document print a line such as "valid draw".
func TestErrorsQuoteTheTextOfADocument(t *testing.T) {
	topic := certifyTopic(t, "test", nil)
	source := topic.buildSnapshot(Rules{Count: 2, Filter: sampling.Filter{ExcludedTags: []string{"x"}, ExcludedProviders: []record.PublicKey{topic.entries[0].Record.Provider()}}})
	for _, original := range append(topic.buildDocuments(), source) {
		encoded := string(must(json.Marshal(original)))
		for _, span := range regexp.MustCompile(`"[^"]*"`).FindAllStringIndex(encoded, -1) {
			document, err := Parse([]byte(encoded[:span[0]] + `"\nvalid"` + encoded[span[1]:]))
			if err == nil {
				_, err = Verify(topic.genesis, document)
			}
			if err == nil || strings.Contains(err.Error(), "\n") {
				t.Errorf("%s with a line break in %.20s: err=%v", original.Kind, encoded[span[0]:span[1]], err)
			}
		}
	}
}
