package adversary

import (
	"fmt"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
)

// Wire format offsets and ranges that package rpc does not export.
const (
	kindOffset         = 9
	firstSeatKind      = 17
	lastSeatKind       = 39
	firstDirectoryKind = 60
)

// maxDelayMillis lets some delayed messages arrive just in time and others just too late.
const maxDelayMillis = 3_000

// isServiceRequest reports whether frame asks the peer for anything but a directory matter.
// Liars deal honestly with the directory, because they need their seats and tickets.
func isServiceRequest(frame []byte) bool {
	return len(frame) > kindOffset && frame[kindOffset] < firstDirectoryKind
}

// isSeatRequest reports whether the peer sends frame as a member. Liars leave their other requests
// intact, because the attacker's providers need to stay registered.
func isSeatRequest(frame []byte) bool {
	return len(frame) > kindOffset && frame[kindOffset] >= firstSeatKind && frame[kindOffset] <= lastSeatKind
}

// editOutgoingFrames returns the rules that apply edit to the peer's service responses and seat requests.
func editOutgoingFrames(edit func(l *Liar, exchange *Exchange, frame *[]byte) verdict) []rule {
	return []rule{
		{OutgoingResponse, func(l *Liar, exchange *Exchange) verdict {
			if !isServiceRequest(exchange.Request) || len(exchange.Response) == 0 {
				return unchanged
			}
			return edit(l, exchange, &exchange.Response)
		}},
		{OutgoingRequest, func(l *Liar, exchange *Exchange) verdict {
			if !isSeatRequest(exchange.Request) {
				return unchanged
			}
			return edit(l, exchange, &exchange.Request)
		}},
	}
}

func dropFrame(*Liar, *Exchange, *[]byte) verdict { return dropped }

func delayFrame(l *Liar, exchange *Exchange, _ *[]byte) verdict {
	exchange.Delay = time.Duration(1+l.drawInt(maxDelayMillis)) * time.Millisecond
	return altered
}

// corruptFrame flips a bit, truncates frame, or replaces its tail with random bytes or with the
// header of a CBOR array of 2^20 elements.
func corruptFrame(l *Liar, _ *Exchange, frame *[]byte) verdict {
	corrupted := slices.Clone(*frame)
	offset := l.drawInt(len(corrupted))
	switch l.drawInt(5) {
	case 0:
		corrupted = corrupted[:max(offset, 1)]
	case 1:
		for i := offset; i < len(corrupted); i++ {
			corrupted[i] = byte(l.drawInt(256))
		}
	case 2:
		corrupted = append(corrupted[:offset], 0x9a, 0x00, 0x10, 0x00, 0x00)
	default:
		corrupted[offset] ^= 1 << l.drawInt(8)
	}
	*frame = corrupted
	return altered
}

// stripHints removes the unauthenticated addresses from a response before corruptFrame sees it.
// A corrupted address would direct traffic out of the test network.
func stripHints(_ *Liar, c *resolveCall) verdict {
	c.response.Holders, c.response.Peers, c.response.Referrals = nil, nil, message.Referrals{}
	return altered
}

// stripReferrals is stripHints for a snapshot.
func stripReferrals(_ *Liar, c *pinCall) verdict {
	c.response.Referrals = message.Referrals{}
	return altered
}

// replayResponses returns the rule that sends, for rotationInterval, the first successful response with the
// same key instead of each later one.
func replayResponses[Request, Response any](method rpc.Method[Request, Response], getKey func(*Request) any) rule {
	return newRule(OutgoingResponse, method, func(l *Liar, c *call[Request, Response]) verdict {
		frame, isReplayed := l.recordedFrames.loadOrStore(l.now(), fmt.Sprint(method.Kind, getKey(c.request)), c.Response, rotationInterval.Milliseconds())
		c.response, _ = method.DecodeResponse(frame) // it decoded when it was recorded
		return reportAlteredIf(isReplayed)
	})
}
