package codec_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"strings"
	"testing"

	"example.com/cohortnet/internal/format/codec"
)

func TestEncodeSortsKeysAndShortensIntegers(t *testing.T) {
	const expected = "a301020a1903e81864f5"
	if actual := hex.EncodeToString(codec.Encode(map[int]any{100: true, 10: uint64(1000), 1: int64(2)})); actual != expected {
		t.Errorf("Encode = %s, expected %s", actual, expected)
	}
}

func TestDecodeRejectsMalformedInput(t *testing.T) {
	for name, input := range map[string]string{
		"empty":             "",
		"truncated":         "8201",
		"trailing data":     "0101",
		"duplicate key":     "a201010102",
		"indefinite length": "9f01ff",
		"tag":               "c101",
		"excessive nesting": strings.Repeat("81", codec.MaxNestingDepth+1) + "01",
		"excessive length":  hex.EncodeToString(codec.Encode(make([]bool, codec.MaxArrayLength+1))),
		"absent contents":   "5b7fffffffffffffff",
	} {
		data, _ := hex.DecodeString(input)
		if err := codec.Decode(data, new(any)); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: Decode = %v, expected ErrMalformed", name, err)
		}
	}
}

func TestDecodeDoesNotAliasInput(t *testing.T) {
	data := codec.Encode([]byte("abc"))
	var decoded []byte
	err := codec.Decode(data, &decoded)
	if clear(data); err != nil || string(decoded) != "abc" {
		t.Errorf("Decode = %q, %v after the input was cleared", decoded, err)
	}
}

func TestDigestSeparatesDomainsAndValues(t *testing.T) {
	digests := map[[32]byte]bool{
		codec.ComputeDigest("a", "bc"):         true,
		codec.ComputeDigest("ab", "c"):         true,
		codec.ComputeDigest("a", "b", "c"):     true,
		codec.ComputeDigest("a", []byte("bc")): true,
	}
	if len(digests) != 4 {
		t.Errorf("4 inputs have %d distinct digests", len(digests))
	}
}

func FuzzDecode(f *testing.F) {
	type node struct {
		Number   int64           `cbor:"0,keyasint"`
		Data     []byte          `cbor:"1,keyasint"`
		Children []node          `cbor:"2,keyasint"`
		Flags    map[string]bool `cbor:"3,keyasint"`
	}
	f.Add(codec.Encode(node{-1, []byte{2}, []node{{Number: 3}}, map[string]bool{"a": true}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second node
		if codec.Decode(data, &first) != nil {
			return
		}
		if err := codec.Decode(codec.Encode(first), &second); err != nil || !bytes.Equal(codec.Encode(first), codec.Encode(second)) {
			t.Errorf("%+v became %+v, error=%v", first, second, err)
		}
	})
}
