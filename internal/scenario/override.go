package scenario

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
)

// applyOverrides edits a JSON document. A value that is not valid JSON is taken as a string.
func applyOverrides(data []byte, overrides []string) ([]byte, error) {
	var document any
	if err := decodeStrictly(data, &document); err != nil {
		return nil, err
	}
	for _, override := range overrides {
		path, text, found := strings.Cut(override, "=")
		if !found {
			return nil, fmt.Errorf("override=%q, expected PATH=VALUE", override)
		}
		var value any
		if decodeStrictly([]byte(text), &value) != nil {
			value = text
		}
		var err error
		if document, err = setValue(document, strings.Split(path, "."), value); err != nil {
			return nil, fmt.Errorf("override=%q: %w", override, err)
		}
	}
	return json.Marshal(document)
}

// setValue returns node with value stored at path. It creates missing objects.
func setValue(node any, path []string, value any) (_ any, err error) {
	if len(path) == 0 {
		return value, nil
	}
	key := path[0]
	switch container := node.(type) {
	case nil:
		return setValue(map[string]any{}, path, value)
	case map[string]any:
		for existing := range container {
			if strings.EqualFold(existing, key) { // encoding/json also ignores the case of field names.
				key = existing
			}
		}
		container[key], err = setValue(container[key], path[1:], value)
	case []any:
		index, parseErr := strconv.Atoi(key)
		if parseErr != nil || index < 0 || index >= len(container) {
			return nil, fmt.Errorf("index=%q, expected 0 to %d", key, len(container)-1)
		}
		container[index], err = setValue(container[index], path[1:], value)
	default:
		err = fmt.Errorf("value %v has no field %q", node, key)
	}
	return node, err
}
