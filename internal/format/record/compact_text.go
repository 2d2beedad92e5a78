package record

import (
	"bytes"
	"encoding/binary"
	"math"
	"net/netip"
	"strconv"

	"example.com/cohortnet/internal/format/codec"
)

// In the compact encoding, an address or a tag starts with one code:
//
//	codeLiteral               uint8 length, the string. The first maxStringCount of them get an index.
//	codeFirstIndex + index    an earlier literal
//	codeAddress + three bits  4 or 16 bytes of a multiaddr's IP address, 2 of its port, and with addressHasSuffix one of the two codes above
const (
	addressIsIPv6 = 1 << iota
	addressIsTCP
	addressHasSuffix
	codeLiteral
	codeFirstIndex = codeLiteral + 1
	codeAddress    = 0
	// maxStringCount bounds the encoder's linear search.
	maxStringCount = 48
)

const ipv4Prefix, ipv6Prefix, udpPrefix, tcpPrefix = "/ip4/", "/ip6/", "/udp/", "/tcp/"

// stringTable holds the literals of one sequence.
type stringTable struct {
	strings [maxStringCount][]byte
	count   int
}

func (t *stringTable) addString(text []byte) {
	if t.count < maxStringCount {
		t.strings[t.count] = text
		t.count++
	}
}

func (t *stringTable) appendString(output, text []byte) []byte {
	for index, known := range t.strings[:t.count] {
		if bytes.Equal(known, text) {
			return append(output, codeFirstIndex+byte(index))
		}
	}
	t.addString(text)
	return append(append(output, codeLiteral, byte(len(text))), text...)
}

func (t *stringTable) readString(code byte, r *codec.PackedReader) []byte {
	if code == codeLiteral {
		text := r.ReadBytes(int(r.ReadUint8()))
		t.addString(text)
		return text
	}
	if code < codeFirstIndex || int(code-codeFirstIndex) >= t.count {
		r.Fail()
		return nil
	}
	return t.strings[code-codeFirstIndex]
}

// appendAddress packs the IP address and port that start text, if formatting them restores it.
func (t *stringTable) appendAddress(output, text []byte) []byte {
	start := len(output)
	output, rest, code := appendIP(append(output, 0), text)
	if bytes.HasPrefix(rest, []byte(tcpPrefix)) {
		code |= addressIsTCP
	} else if !bytes.HasPrefix(rest, []byte(udpPrefix)) {
		return t.appendString(output[:start], text)
	}
	port, suffix, isValid := cutDecimal(rest[len(udpPrefix):], math.MaxUint16)
	if !isValid {
		return t.appendString(output[:start], text)
	}
	if output = binary.BigEndian.AppendUint16(output, uint16(port)); len(suffix) > 0 {
		code, output = code|addressHasSuffix, t.appendString(output, suffix)
	}
	output[start] = codeAddress + code
	return output
}

// appendIP appends the IP address that starts text. rest is nil unless that has its canonical form.
func appendIP(output, text []byte) (_, rest []byte, code byte) {
	if rest, isIPv4 := bytes.CutPrefix(text, []byte(ipv4Prefix)); isIPv4 {
		for index := range 4 { // netip.ParseAddr would allocate a string per record.
			octet, after, isValid := cutDecimal(rest, math.MaxUint8)
			if rest, output = after, append(output, byte(octet)); isValid && index < 3 {
				rest, isValid = bytes.CutPrefix(rest, []byte("."))
			}
			if !isValid {
				return output, nil, 0
			}
		}
		return output, rest, 0
	}
	rest, isIPv6 := bytes.CutPrefix(text, []byte(ipv6Prefix))
	length := bytes.IndexByte(rest, '/')
	if !isIPv6 || length < 0 {
		return output, nil, 0
	}
	parsed, err := netip.ParseAddr(string(rest[:length]))
	ip := parsed.As16()
	if err != nil || !bytes.Equal(netip.AddrFrom16(ip).AppendTo(make([]byte, 0, 64)), rest[:length]) {
		return output, nil, 0
	}
	return append(output, ip[:]...), rest[length:], addressIsIPv6
}

// cutDecimal parses the digits that start text. They must have no leading zero, and not exceed limit.
func cutDecimal(text []byte, limit int) (value int, rest []byte, isValid bool) {
	length := 0
	for ; length < len(text) && text[length]-'0' <= 9 && value <= limit; length++ {
		value = 10*value + int(text[length]-'0')
	}
	return value, text[length:], length > 0 && value <= limit && (text[0] != '0' || length == 1)
}

// appendText reads one address or tag, and appends its text.
func (t *stringTable) appendText(output []byte, r *codec.PackedReader) []byte {
	code := r.ReadUint8()
	if code >= codeLiteral {
		return append(output, t.readString(code, r)...)
	}
	family, ipLength, protocol := ipv4Prefix, 4, udpPrefix
	if code&addressIsIPv6 != 0 {
		family, ipLength = ipv6Prefix, 16
	}
	if code&addressIsTCP != 0 {
		protocol = tcpPrefix
	}
	ip, _ := netip.AddrFromSlice(r.ReadBytes(ipLength)) // r reports a truncated address.
	output = append(ip.AppendTo(append(output, family...)), protocol...)
	output = strconv.AppendUint(output, uint64(r.ReadUint8())<<8|uint64(r.ReadUint8()), 10)
	if code&addressHasSuffix != 0 {
		output = append(output, t.readString(r.ReadUint8(), r)...)
	}
	return output
}
