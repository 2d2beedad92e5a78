package scenario

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
)

// applyOverride edits a JSON document. A value that is not valid JSON is taken as a string.
func applyOverride(document json.RawMessage, override string) (json.RawMessage, error) {
	path, text, found := strings.Cut(override, "=")
	if !found {
		return nil, fmt.Errorf("override=%q, expected PATH=VALUE", override)
	}
	var value any = text
	if json.Valid([]byte(text)) {
		value = json.RawMessage(text)
	}
	document, err := setValue(document, strings.Split(path, "."), value)
	if err != nil {
		return nil, fmt.Errorf("override=%q: %w", override, err)
	}
	return document, nil
}

// setValue returns node with value stored at path. It creates missing objects.
func setValue(node json.RawMessage, path []string, value any) (_ json.RawMessage, err error) {
	if len(path) == 0 {
		return json.Marshal(value)
	}
	key := path[0]
	var elements []json.RawMessage
	if json.Unmarshal(node, &elements) == nil {
		index, err := strconv.Atoi(key)
		if err != nil || index < 0 || index >= len(elements) {
			return nil, fmt.Errorf("index=%q is not in a list of length %d", key, len(elements))
		}
		if elements[index], err = setValue(elements[index], path[1:], value); err != nil {
			return nil, err
		}
		return json.Marshal(elements)
	}
	fields := map[string]json.RawMessage{}
	if node != nil && json.Unmarshal(node, &fields) != nil {
		return nil, fmt.Errorf("value %s has no field %q", node, key)
	}
	for existing := range fields {
		if strings.EqualFold(existing, key) { // encoding/json also ignores the case of field names.
			key = existing
		}
	}
	if fields[key], err = setValue(fields[key], path[1:], value); err != nil {
		return nil, err
	}
	return json.Marshal(fields)
}
