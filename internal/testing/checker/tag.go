package checker

import (
	"bytes"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"example.com/cohortnet/internal/testing/history"
)

// parseTags returns the tags of record, which follow its header, fixed-size fields and addresses.
func parseTags(record *history.Record) (tags []string) {
	fieldsLength := 8 // the capacity
	if bytes.HasPrefix(record.SignedBytes, []byte(version2RecordMagic)) {
		fieldsLength = binary.Size(version2Fields{})
	}
	input := cryptobyte.String(record.SignedBytes)
	var addresses, encodedTags, tag cryptobyte.String
	if input.Skip(binary.Size(recordHeader{})+fieldsLength) && input.ReadUint16LengthPrefixed(&addresses) && input.ReadUint16LengthPrefixed(&encodedTags) {
		for encodedTags.ReadUint8LengthPrefixed(&tag) {
			tags = append(tags, string(tag))
		}
	}
	return tags
}

// checkTags verifies that a result holds only providers that advertised the requested tag.
func (c *lookupCheck) checkTags() {
	for _, record := range c.records {
		if record.provider != nil && !slices.ContainsFunc(record.provider.writes, c.matchesTag) {
			c.failf(CheckMalformedResult, "provider=%.8x lacks tag=%q", record.Provider, c.Tag)
		}
	}
}

func (c *lookupCheck) matchesTag(w *write) bool { return c.Tag == "" || slices.Contains(w.tags, c.Tag) }

// alwaysMatchesTag reports whether the lookup's tag accepts p whichever of its records the snapshot holds.
func (c *lookupCheck) alwaysMatchesTag(p *provider) bool {
	return c.Tag == "" || len(p.writes) > 0 && !slices.ContainsFunc(p.writes, func(w *write) bool { return !w.withdrawal && !c.matchesTag(w) })
}
