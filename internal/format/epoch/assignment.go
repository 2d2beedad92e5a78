package epoch

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"

	"example.com/cohortnet/internal/format/codec"
)

// ParseAssignment splits "name=value" and returns both parts in their canonical spelling.
func ParseAssignment(assignment string) (name, value string, _ error) {
	name, value, hasValue := strings.Cut(strings.ToLower(assignment), "=")
	name, value = strings.ReplaceAll(strings.TrimSpace(name), "-", "_"), strings.TrimSpace(value)
	// SetValue would fold some other letters into those of a parameter's name.
	if strings.ContainsFunc(name, func(letter rune) bool { return letter > unicode.MaxASCII }) {
		return "", "", fmt.Errorf("%w: assignment %.80q, expected a name in ASCII", codec.ErrMalformed, assignment)
	}
	if number, err := strconv.ParseInt(value, 10, 64); err == nil {
		return name, strconv.FormatInt(number, 10), nil
	}
	if !hasValue || value != "true" && value != "false" {
		return "", "", fmt.Errorf("%w: assignment %.80q, expected name=value with an integer, true or false", codec.ErrMalformed, assignment)
	}
	return name, value, nil
}

// SetValue assigns value to the parameter with the JSON name. It does not call Validate.
func (p *Parameters) SetValue(name, value string) error {
	return codec.DecodeJSON(fmt.Sprintf("assignment %.80q", name+"="+value), fmt.Appendf(nil, "{%q:%s}", name, value), p)
}
