// Package spelling explains topic names and tags that are valid, but probably not what their author meant.
//
// Normalizing them instead would move existing providers to other topics.
package spelling

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"example.com/cohortnet/internal/format/record"
)

// ListWarnings returns one warning for each doubtful text among topic and the tags of tagLists.
func ListWarnings(topic string, tagLists ...[]string) (warnings []string) {
	if err := checkTopic(topic); err != nil {
		warnings = append(warnings, err.Error())
	}
	for _, tag := range slices.Concat(tagLists...) {
		if err := checkTag(tag); err != nil {
			warnings = append(warnings, err.Error())
		}
	}
	return warnings
}

func checkTopic(topic string) error {
	const idPrefix = "sha256:"
	id, err := hex.DecodeString(strings.TrimPrefix(strings.ToLower(topic), idPrefix))
	if err == nil && len(id) == len(record.TopicID{}) && !strings.HasPrefix(topic, idPrefix) {
		return fmt.Errorf("topic %q is read as a name; a topic ID starts with %q in lower case", topic, idPrefix)
	}
	return record.CheckSpelling("topic", topic)
}

func checkTag(tag string) error {
	if strings.Contains(tag, ",") {
		return fmt.Errorf("tag %+.80q contains a comma and is one tag; give each tag separately", tag)
	}
	return record.CheckSpelling("tag", tag)
}
