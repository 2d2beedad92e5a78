package codec

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"
)

// DecodeJSON parses data, one UTF-8 JSON value with an optional byte order mark, into target.
// Unknown fields are errors. name describes data in error messages.
func DecodeJSON(name string, data []byte, target any) error {
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	if !utf8.Valid(data) || bytes.IndexByte(data, 0) >= 0 {
		return fmt.Errorf("%w: %s is not UTF-8 text", ErrMalformed, name)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(target)
	if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
		line := 1 + bytes.Count(data[:min(int(syntaxError.Offset), len(data))], []byte("\n"))
		return fmt.Errorf("%w: %s is not JSON: line %d: %w", ErrMalformed, name, line, err)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: %s is empty or truncated", ErrMalformed, name)
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %w", ErrMalformed, name, err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %s has data after its JSON value", ErrMalformed, name)
	}
	return nil
}
